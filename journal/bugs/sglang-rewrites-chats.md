# SGLang rendered another chat prompt than transformers

- **Found by** a model-run tester of the clients.
- **Symptom.** With status 200: `continue_final_message` lost the message's `reasoning_content` and tokenized its text separately, a user's `name` was dropped, and `reasoning_effort` also set `enable_thinking`.
- **Cause.** SGLang rewrites the request before it applies the template.
- **Fix.** For a Jinja template, the plugin restores the names and the variables, and lets transformers continue the message.
- **Cost.** A client that relied on `reasoning_effort` to switch thinking must pass `chat_template_kwargs`, as on vLLM.
- **Test.** `test_chat_template_gets_the_requested_conversation`.
