# The schema check missed a lost chat template or generation configuration

- **Found by:** a model-run tester, from reading. A model-run fixer reproduced it on real processes.
- **Symptom:** without `chat_template.jinja`, the publish succeeded and chats got 400. Without `generation_config.json`, outputs ran past their EOS tokens.
- **Cause:** neither file was among those that the check requires.
- **Fix:** it requires the first unless `tokenizer_config.json` has a template, and the second unless `config.json` has its EOS tokens.
- **See also** [a setting that disappears from a remaining file](vanished-setting-passed-schema-check.md).
- **Test:** `test_file_may_be_dropped_only_if_another_has_its_settings`.
