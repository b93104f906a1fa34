# vLLM workers refused the tools of transformers' `get_json_schema`

**Found by** a test of [an unreleased fix](tool-keys-omitted-from-the-prompt.md), on vLLM 0.32.

**Symptom.** The schema of any function with a return annotation got status 400, although the prompt had been right with a template that does not print `return`.

**Cause.** That fix refused every key that the server drops from a tool.

**Fix.** The worker passes such tools unchanged in `chat_template_kwargs`, where they replace the server's copy. SGLang has no such variable, and still refuses them.

**Tests.** `test_template_of_vllm_gets_the_tool_keys_that_the_server_drops`, and on a real server `test_required_calls_follow_the_format_of_the_template`.
