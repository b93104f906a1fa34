# `audit` called correct chats with tools mismatched

- **Found by** a model-run tester of the clients.
- **Symptom.** 8 of 8 correct outputs of vLLM gave exit status 1.
- **Cause.** vLLM reorders and completes a tool's keys. Without `prompt_token_ids`, the audit scored the output on its own rendering.
- **Fix.** If such a chat differs and has tools or another prompt length, it is invalid, and the message asks for `return_token_ids`.
- **Cost.** Wrong weights in such a record give status 2 instead of 1.
- **Test.** `test_chat_that_the_server_may_have_rendered_otherwise_is_invalid`.
