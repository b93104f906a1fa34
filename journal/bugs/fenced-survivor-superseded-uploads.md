# After a restore, a fenced survivor's upload made the origins remove the new learner's

- **Found by:** a model-run tester of [an earlier fix](slow-clock-fenced-only-at-commit.md), on real processes.
- **Symptom:** with an archive URL, the new learner got `PublisherFencedError` too.
- **Cause:** the survivor's lost epoch was higher, so every unfinished upload of the new learner counted as abandoned.
- **Fix:** only an upload whose epoch the origin's log has reached supersedes others.
- **Cost:** none.
- **Test:** `test_an_upload_of_a_lost_epoch_supersedes_no_other`.
