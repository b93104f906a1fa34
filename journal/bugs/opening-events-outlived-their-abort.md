# Stalled readers of streamed groups exceeded the memory limit

- **Found by** a model-run tester of the limits (`limit_stalled_groups_exceed_memory_limit.py`).
- **Symptom.** With `return_token_ids`, a gateway grew to seven times its limit.
- **Cause.** The opening events, each with the prompt, counted as output that an abort frees, but stayed in the blocked write. Also, a failed request formed a reference cycle through its error's traceback, so its prompt stayed until a collection, which a gateway rarely runs.
- **Fix.** The opening events count as the response. An abort drops the prompt's details, and a stored error has no traceback. With a limit of 256 MiB, the script's gateway grew by 466 MiB after the first change, and by 230 MiB after both.
- **Cost.** The traceback of an error that `Client` raises starts where the output is read.
- **Test.** `test_unsent_opening_events_count_after_an_abort` and `test_ended_request_is_freed_without_a_collection`.
