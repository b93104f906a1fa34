# TRL published a model without its embedding

- **Found by:** a model-run tester of the clients, without a worker.
- **Symptom:** with PEFT's `trainable_token_indices`, the version lacked `embed_tokens.weight`.
- **Cause:** TRL merges only LoRA layers, and yields the wrapped embedding under the wrapper's names.
- **Fix:** the trainer refuses such an adapter when it is created.
- **Cost:** none. Use `modules_to_save`.
- **Test:** `test_trainable_tokens_are_refused`.
