# `Client` resumed on a prompt that the caller had changed

- **Found by:** a model-run tester of the gateway.
- **Symptom:** a caller appended streamed text to the message that it had passed to `Client.stream`, and the worker was killed. The request continued on the changed prompt: 890 of 900 tokens differed, with no error, and earlier audit records changed.
- **Cause:** the request kept references to the caller's `messages`, `stop`, `tools` and `chat_template_kwargs`.
- **Fix:** `Client` copies every container once for the running request and once for `Completion.request`. `Completion.token_ids` and `logprobs` are no longer the lists inside `Completion.response`.
- **Cost:** two passes over the prompt and parameters per request.
- **Test:** `test_caller_cannot_modify_a_running_request_or_its_record`.
