# A valid tool call stayed in `content` if an alternative of its schema had no type

- **Found by** a model-run tester, on real processes. It came with [the check of argument types](tool-call-format-was-guessed.md), and was never released.
- **Symptom.** With a template of Qwen3-Coder or GLM, a call with an argument of Pydantic's `Any | None` had `finish_reason: "stop"` and no `tool_calls`.
- **Cause.** The allowed types were the union of those that the schema names, so `{"anyOf": [{}, {"type": "null"}]}` allowed only `null`.
- **Fix.** An alternative without a type allows every value, unless the schema that lists it has a type.
- **Cost.** None.
- **Test.** `test_argument_has_a_type_of_its_schema_or_stays_content` and `test_top_level_alternative_without_a_type_allows_any_argument`.
