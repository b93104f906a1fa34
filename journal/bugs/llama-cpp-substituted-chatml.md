# A GGUF file without a chat template was rendered as ChatML

- **Found by** a model-run tester, by reading. It was reproduced on llama.cpp b9222.
- **Symptom.** A chat succeeded in a format that the model does not define. transformers refuses it.
- **Cause.** `/props` reports the server's fallback template as if it were the model's.
- **Fix.** The worker recognizes that template, and a chat gets status 400.
- **Cost.** `--chat-template chatml` is refused too, like the other built-in names.
- **Test.** `test_model_without_a_chat_template_refuses_chats`.
