# The watcher published an adapter without weights

- **Found by** a model-run tester of the clients.
- **Symptom.** If the marker and `adapter_config.json` appeared first, version 1 had no tensors, and later checkpoints failed the schema check.
- **Cause.** Weights were required only beside `config.json`.
- **Fix.** They are required beside `adapter_config.json` too.
- **Cost.** None.
- **Test.** `test_checkpoint_that_is_completed_after_its_marker`.
