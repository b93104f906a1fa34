# The schema check missed a setting that vanished from a remaining file

- **Found by** a model-run review of [the journal](lost-template-passed-schema-check.md).
- **Symptom.** A version whose `tokenizer_config.json` had lost its chat template, or whose `generation_config.json` had lost its EOS tokens, was published.
- **Cause.** Both settings were compared only if their file was missing.
- **Fix.** They are compared whenever the new version lacks them and the head may have them.
- **Cost.** If the new version lacks one, a new publisher reads that file of the head once.
- **Left.** A head whose file is lost cannot be compared, and does not block the publish that replaces it.
- **Test.** `test_setting_may_not_vanish_from_a_remaining_file`.
