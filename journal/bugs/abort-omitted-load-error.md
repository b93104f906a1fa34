# An abort omitted the engine's error

- **Found by** a model-run tester of the fix that caused it.
- **Symptom.** A request on an unloadable version ended with a message about slots.
- **Cause.** A worker that fails twice leaves the gateway's table, so the last round had no error.
- **Fix.** The message has the last error of any round.
- **Test.** `test_abort_names_a_load_error_of_an_earlier_round`.
