# Each publish restarted the replay of a long request

**Found by** a model-run tester of the fix for turns without progress.

**Symptom.** With `--max-loaded-versions 2`, a request stopped at 958 of 1,112 tokens for 13 publishes, without an error.

**Cause.** A new head unloaded the old version at once, outside the rules for turns. The request replays its output after each load, and
once that took a publish interval it never added a token.

**Fix.** A version that was loaded for resumed training requests stays for 6 times as long as its load and their prefills. The head takes
another old version's memory, or else that of the version in service. The tester's request now finishes with two loads of its version.

**Cost.** In that last case the worker refuses new requests while the head loads.

**Not fixed.** If the version in service has a direct request, the replay is still interrupted, because that request would abort.

**Test.** `test_publish_does_not_interrupt_a_replay`.
