# The schema check missed lost named chat templates

- **Found by** a model-run tester of the engines, as the remainder of [an earlier fix](lost-template-passed-schema-check.md).
- **Symptom.** A version without `additional_chat_templates/` was published, and chats with tools got 400.
- **Cause.** The check knew only the default template's file.
- **Fix.** It requires that directory too, unless `tokenizer_config.json` has templates.
- **Test.** `test_named_chat_template_may_not_be_dropped`.
