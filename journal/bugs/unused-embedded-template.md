# An unused `chat_template` field hid a lost template file

- **Found by** a model-run fixer, after a review noted that every publish read `tokenizer_config.json`.
- **Symptom.** The schema check accepted a lost `chat_template.jinja` if that field was null, and a lost named template beside both.
- **Cause.** It searched for the field's name only, although loaders ignore the field if a template file exists.
- **Fix.** The field counts only if it has a value and the version has no `chat_template.jinja`. Only then is the file read.
  The read stays in the snapshot: during the schema check, `publish_async` may be closing the file on another thread.
- **Test.** `test_unused_embedded_template_replaces_no_file`.
