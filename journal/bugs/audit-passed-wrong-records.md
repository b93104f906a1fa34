# The audit passed wrong records

- **Found by:** a model-run tester of the gateway.
- **Symptom:** exit status 0 for a stream without its first events, a gap after `resume.token_ids`, another version's fingerprint in later events, changed `delta.token_ids`, a missing choice, a changed usage count, and a response that contradicts the request's `weight_version`.
- **Cause:** `assemble_stream` took most fields from the first event only, and the audit trusted `first_token_index`.
- **Fix:** events must agree in every field that the audit reads. Only a single event of a streamed request may start after the resumed tokens: `Client.stream` documents each batch as a record. `assemble_stream` adds `event_count`, so that its result is told from one event. A stream that was assembled by earlier code has none, and is still checked only from its first token on.
- **Test:** `test_changed_records_do_not_pass`.
