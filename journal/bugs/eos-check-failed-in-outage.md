# A publish that dropped `generation_config.json` failed at once in a storage outage

- **Found by** a model-run review of [the check for lost files](lost-template-passed-schema-check.md).
- **Symptom.** It raised `StorageUnavailableError`, whatever `timeout_seconds` was.
- **Cause.** The read of the head's file lacked the retries and the timeout of the read of its schema.
- **Fix.** Both reads share them, from storage and from the origins.
- **Test.** `test_check_for_lost_eos_tokens_waits_through_an_outage`.
