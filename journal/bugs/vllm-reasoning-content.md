# `reasoning_content` never reached the chat template on vLLM

- **Found by:** a model-run tester of the engines.
- **Symptom:** status 200, and a prompt without the reasoning.
- **Cause:** only vLLM's chat route renames the field to `reasoning`; `/tokenize` drops it.
- **Fix:** the worker sends both names.
- **Test:** `test_chat_template_gets_the_reasoning_content`, on real vLLM.
