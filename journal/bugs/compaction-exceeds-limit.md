# A compaction exceeds the archive's limit while it runs (open)

- **Found by:** a model-run review of the [checkers](checker-excused-stalls.md).
- **Cause:** a chain may go only once its full copy is durable, and a compaction starts only when no copy fits.
- **Attempt, not landed:** compact earlier, while a copy still fits with at most an eighth of a version to spare, and never exceed the limit. Five seeds of the scenario `compaction` then had no write above the limit, against 15 before, and all 235 publishes succeeded. But that copy takes the space that is reserved for a dense upload, which would be refused meanwhile. And one delta above an eighth of a version skips the window, after which an origin must exceed the limit or keep the chain for good.
- **What works:** leave one version's size free on the file system, as the manual says.
- **Test:** `test_compaction_stays_within_the_limit`, as an expected failure.
