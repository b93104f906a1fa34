# A pin did not age between machines in an outage of the origins

- **Found by** a campaign with a model-run tester's checker.
- **Symptom.** With three of five origins down, a stream got a token at an age of 17.9 s, although `max_pin_seconds` was 15.
- **Probable cause.** A failed read discarded that origin's clock offset, so the token's signer and its reader shared no clock. The run's history was not kept.
- **Fix.** The last offset stays until a read replaces it. A token has the most recent ones.
- **Left.** A reboot starts another clock, and a process that starts in the outage has no offsets.
- **Test.** `test_offsets_outlast_an_outage_of_the_origins`.
