# Servers rewrote earlier tool calls and dropped template variables

- **Found by** model-run testers of the clients.
- **Symptom.** A template that prints a whole call as JSON gave another prompt than in transformers. vLLM also dropped the variables whose value is `"auto"` or null.
- **Cause.** Both servers rebuild `tool_calls` from their own types, and vLLM reads those two values as unset.
- **Fix.** The worker sends the originals in one template argument, and each plugin puts them back before the template is rendered.
- **Wrong guess.** The former expected failure never reached its assertion: its template failed in vLLM's warm-up, so it waited five minutes for a server that did not start.
- **Tests.** `test_required_calls_follow_the_format_of_the_template` on vLLM, `test_chat_template_gets_the_requested_conversation` on SGLang.
