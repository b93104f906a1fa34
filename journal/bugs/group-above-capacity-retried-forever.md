# A group above a gateway's capacity was told to retry

- **Found by:** a model-run tester of the gateway, from reading the code.
- **Symptom:** `n` above a gateway's `--max-concurrent-requests` always got 503 `overloaded`, even on an idle fleet.
- **Cause:** each choice counts as a request, and nothing compared `n` with the limit.
- **Fix:** it gets 400, which names both numbers.
- **Cost:** none.
- **Tests:** `test_group_beyond_the_gateways_limit_is_invalid`.
