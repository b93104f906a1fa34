# One origin's lower limit dropped old versions for the whole cluster

- **Found by:** a model-run reviewer of the manual. Reproduced on real processes.
- **Symptom:** one of three origins restarted with `--archive-limit-bytes=1`, and removed every unprotected version from the storage.
- **Cause:** each origin planned removals from the shared archive by its own limit.
- **Fix:** an origin that is above its limit reads the others', and applies the least one that a majority's do not exceed. A silent origin can only raise the result. One that has not measured its default limit reports 0, and does not count.
- **Cost:** one round among the origins for each scan at the limit. To free a full storage, the limit must be lowered on a majority. No message changed.
- **Tests:** `test_limit_of_a_minority_of_the_origins_drops_no_version`, `test_origin_applies_no_limit_below_that_of_a_majority`.
