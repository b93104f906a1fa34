# A deeply populated field made a gateway drop healthy workers

- **Found by:** a model-run tester of the gateway, in 2 of 4 runs.
- **Symptom:** 16 MB of nested `metadata` ended other requests' attempts with `worker_lost`.
- **Cause:** decoding 8 million lists stopped a worker's event loop for 4.0 s (measured), which is the gateway's timeout.
- **Fix:** a request may have 524,288 arrays, objects and keys, counted before it is decoded, and 2,097,152 over its `n` choices.
- **Cost:** larger requests get 400. Token IDs and text do not count.
- **Tests:** `test_number_of_nested_values_is_limited`.
