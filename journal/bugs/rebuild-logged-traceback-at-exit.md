# An origin that stopped during a rebuild logged a traceback

- **Found by:** an origin's log in a model-run test.
- **Symptom:** "cannot schedule new futures after shutdown", from `archive/rebuild.py`.
- **Cause:** a stream's daemon thread still rebuilt a chunk from the storage when the interpreter began to exit, and the prefetch pool refused its next read with RuntimeError.
- **Fix:** that raises `StorageUnavailableError`, which a stream reports as transient. It marks no pack as damaged.
- **Cost:** none.
- **Test:** `test_rebuild_that_outlasts_the_prefetch_pool_raises_a_retryable_error`.
