# A session that a paused gateway created outlived its version

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** a gateway was paused for 25 s while it created sessions, and four versions were published. A session on version 1 had 23 s left when the archive had dropped that version, and its turn got `version_unavailable`.
- **Cause:** the archive protects a version for `max_pin_seconds` after its last possible admission. The gateway dated a pin from its read of the worker's reply, and a session from its write to the origins.
- **Fix:** a new pin dates from the moment the gateway asks the worker, and a session takes its pin's age. That covers requests that move or resume too.
- **Cost:** a session is shorter by the time of its admission. After a pause above `max_pin_seconds`, it has already expired.
- **Test:** `test_session_ages_while_its_creator_is_paused_after_the_admission`.
