# SGLang's `response_format.schema` got status 400

- **Found by** a model-run tester, from reading; confirmed in the source of SGLang 1.0.2.
- **Symptom.** `{"type": "json_schema", "schema": ...}` was refused, although SGLang's chat route takes it.
- **Cause.** The worker sends every request to the completions route, which lacks that form.
- **Fix.** The worker moves the schema into `json_schema`. Beside a `json_schema` the server would ignore it, so it is still refused there.
  Unlike the chat route, the worker keeps a property named `strict`.
- **Cost.** None. Only the mock was run.
- **Test.** `test_schema_beside_the_type_is_applied_only_on_sglang`.
