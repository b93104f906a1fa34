# vLLM and SGLang gave the chat template rewritten tools

- **Found by** a model-run tester of the clients, for vLLM. SGLang's case was found while fixing it.
- **Symptom.** A template that prints a tool as JSON gave another prompt than transformers: other key order, and a null `description` or `parameters`.
- **Cause.** Both servers parse a tool into a model class and serialize it again.
- **Fix.** vLLM always gets the tools as a template variable too, which replaces its own copy. On SGLang, the plugin takes them from such a variable.
- **Cost.** A request to the server has the tools twice. The keys of `tool_calls` in earlier messages are still reordered, which is a known issue.
- **Test.** `test_template_of_vllm_gets_the_tool_keys_that_the_server_drops`, `test_required_calls_follow_the_format_of_the_template` and `test_chat_template_gets_tools_unchanged`.
