# A resumption with reordered keys continued on another prompt

- **Found by** a model-run tester of the clients.
- **Symptom.** A chat with tools that a client had saved with sorted keys resumed with status 200, and its audit failed.
- **Cause.** The token signed the inputs with sorted keys, but a template prints a tool in the request's order.
- **Fix.** The signature's salt is a hash of `tools`, `tool_calls` and `chat_template_kwargs` in their order. Earlier tokens have no salt, and still
  verify.
- **Cost.** Such a resumption is refused even if the template ignores the order.
- **Test.** `test_resume_token_binds_the_key_order_that_a_template_can_print`.
