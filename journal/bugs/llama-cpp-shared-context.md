# Requests that together filled the context of llama.cpp aborted

- **Found by:** a model-run tester of the engines.
- **Symptom:** of four requests that each fit, two or three ended with `worker_lost`, and the healthy server was restarted.
- **Cause:** the server fails every running request with 500 when its shared cache is full. The probe got the same error, and the gateway sent all of them again at once.
- **Fix:** the worker continues such a request itself, and afterward reserves the prompt and `max_tokens` of each against the context. `/props` does not tell whether the slots share it, so the first overflow cannot be prevented. **Still open:** a request with a penalty or grammar aborts in that one.
- **Cost:** after an overflow, fewer requests run at once.
- **Test:** `test_requests_that_together_exceed_a_shared_context_finish`.
