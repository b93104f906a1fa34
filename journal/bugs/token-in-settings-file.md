# An access token in a settings file reached every host

- **Found by** a model-run review of the journal, which listed secrets inside selected files as a limit.
- **Symptom.** A `tokenizer_config.json` with a Hugging Face token was published.
- **Cause.** Files were selected by name alone.
- **Fix.** A `*config.json` with a string in the format of such a token is refused. Other secrets have no format by which to recognize them.
- **Test.** `tests/publisher/test_file_checks.py`.
