# vLLM and SGLang omitted unknown keys of a tool from the prompt

**Found by** a review of the earlier bug lists (J26).

**Symptom.** A function with another key, such as the `return` of transformers' `get_json_schema`, got status 200 and a prompt that differed from the learner's.

**Cause.** Both servers render their own model of a tool, which has only the declared fields. The check of nested keys did not cover `tools`.

**Fix.** On SGLang it does, and [vLLM renders those keys](vllm-refused-transformers-tools.md). As elsewhere, a key with the value `null` or `false` is accepted.

**Test.** `test_tool_keys_that_the_server_omits_from_the_prompt_are_refused`.
