# A group above a gateway's limit was told to retry

- **Found by:** a model-run tester of the gateway, from reading the code.
- **Symptom:** `n` above a gateway's `--max-concurrent-requests` always got 503 `overloaded`, even on an idle fleet.
- **Cause:** each choice counts as a request, and nothing compared `n` with the limit. Two fixers then added the check and each removed their copy, which a tester found.
- **Fix:** it gets 400, which names both numbers.
- **Cost:** none.
- **Tests:** `test_group_above_a_worker_limit_runs_and_above_a_gateway_limit_is_invalid`.
