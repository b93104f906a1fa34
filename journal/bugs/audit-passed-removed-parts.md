# `audit` passed records from which parts had been removed

- **Found by** a model-run tester of the clients.
- **Symptom.** Exit status 0 without the tool calls, without the most probable alternatives, or with truncated `prompt_logprobs`.
- **Cause.** It compared only the entries that a record had.
- **Fix.** A field that is present must have every position, and for an exact engine every alternative. An output with calls needs them, or their text.
- **Test.** `test_removed_part_of_a_field_is_a_mismatch`.
