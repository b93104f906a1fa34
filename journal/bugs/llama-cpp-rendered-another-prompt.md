# llama.cpp rendered another chat prompt than the learner

- **Found by** a model-run tester.
- **Symptom.** The prompt had `enable_thinking=true` although the request did not set it, and a tool argument of 1234567.125 became 1.23457e+06.
- **Cause.** The worker trusted `/apply-template`, whose Jinja engine has its own variables and number format. It also added a BOS token that the template does not print.
- **Fix.** The worker renders the template of `/props` in Jinja's sandbox, with the settings of transformers. Refusing the two known differences would have left the server's other rewrites of messages and tools.
- **Cost.** Chats on llama.cpp need `jinja2`. The server's `--chat-template-kwargs` and `--reasoning` have no effect. Of the special tokens, a template gets only `bos_token` and `eos_token`.
- **Test.** `test_chat_prompt_is_that_of_the_learner`.
