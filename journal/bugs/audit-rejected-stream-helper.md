# The audit called the result of OpenAI's stream helper a mismatch

- **Found by:** a model-run tester of the gateway.
- **Symptom:** exit status 1 for a correct output of `chat.completions.stream()`, and 2 for events dumped with `exclude_none`.
- **Cause:** only `choices[i].token_ids` was read, which the helper leaves empty, and null fields were required.
- **Fix:** the token IDs of `message` or `delta` count too, and must agree. Null fields may be absent.
- **Test:** `test_correct_records_of_every_client_are_verified`.
