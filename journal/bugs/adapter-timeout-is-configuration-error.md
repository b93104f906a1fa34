# An adapter's publish that ran out of time raised `ConfigurationError`

**Found by** `benchmarks/limits/model_load.py` with 32 and 64 adapters, on both kinds of archive: 41 calls in two runs.

**Symptom.** `publish(..., timeout_seconds=30)` raised `ConfigurationError: timeout_seconds=0.0 is not a positive number`. The manual tells a learner to retry after a timeout, and to fix a setting after this error.

**Cause.** `hold_base` logs a timeout of the removal of earlier tags, and then passes the remaining 0 s to `commit_tag`, whose `PublishRequest` validates it as a user's argument. Rollbacks and tags of adapters call `tag_base` in the same way.

**Fix.** `tag_base` raises `OperationTimeoutError` when no time remains.

**Test.** `test_base_tag_without_remaining_time_raises_a_timeout`.
