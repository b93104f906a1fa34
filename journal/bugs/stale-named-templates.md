# A version was served with its predecessor's named chat template

- **Found by:** a model-run tester of the engines.
- **Symptom:** reload mode accepted a change of `additional_chat_templates/tool_use.jinja`.
- **Cause:** the comparison read only the default template.
- **Fix:** it compares every template by name, `chat_template.json`, `tekken.json`, and the `special` flag of added tokens.
- **Test:** `test_first_version_is_compared_with_the_initial_checkpoint`.
