# One unsupported request field ended a worker with an external server

- **Found by:** a model-run tester of hosts.
- **Symptom:** a request with `prompt_logprobs` waited for llama.cpp to load its version. At the next publish, the worker exited.
- **Cause:** a model validates a request when it starts. Retiring or ranking a version called `can_resume` before that, which raised into the executor's loop.
- **Fix:** a request that waits for a load can move, like a queued one, so the model is not asked. If it starts before its hand-off and cannot resume, the hand-off is cancelled.
- **Cost:** none.
- **Tests:** `test_retirement_passes_no_unvalidated_request_to_a_loading_model`, `test_stateful_request_cancels_its_handoff_when_it_starts`.
