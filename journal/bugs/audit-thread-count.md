# The audit called correct float32 outputs mismatched

- **Found by:** a model-run tester of the gateway.
- **Symptom:** 2 of 12 correct records of a worker with 2 threads mismatched on the same machine.
- **Cause:** float32 logits depend on the thread count for some prompt lengths. The worker used every core and the audit one. A resumption on a worker with another count had the same cause.
- **Fix:** `thread_count` is an engine parameter, and the audit sets it. Where the recorded parameters cannot be reproduced, a difference is invalid (status 2), not a mismatch. Rejected: one thread on every worker, which makes real models several times slower.
- **Cost:** a request resumes only on a worker with the same thread count.
- **Test:** `tests/audit/test_engine_parameters.py`.
