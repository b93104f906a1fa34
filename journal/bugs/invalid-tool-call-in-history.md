# External servers did not refuse malformed tool arguments in a chat's history

- **Found by** a model-run tester of the clients.
- **Symptom.** vLLM rendered them as `{}`, with status 200. On llama.cpp, a healthy fleet answered `worker_lost`, as it did for invalid `tools`.
- **Cause.** vLLM replaces anything but a JSON object. llama.cpp's `/apply-template` reports invalid input with status 500.
- **Fix.** The worker checks the arguments for vLLM, and takes that route's 500 for an invalid request.
- **Cost.** Such a chat gets 400, as on the transformers engine.
- **Tests.** `test_tool_arguments_that_vllm_would_replace_are_refused`, `test_chat_that_the_server_cannot_render_is_refused`.
