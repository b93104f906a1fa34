# A split GGUF or `pytorch_model` checkpoint was published without a shard

- **Found by** a model-run tester of the clients.
- **Symptom.** `--watch` confirmed a checkpoint whose marker appeared before its last shard, and never published the whole one.
- **Cause.** Only safetensors files had their numbering and index checked.
- **Fix.** The numbering of both other formats is checked, and so is `pytorch_model.bin.index.json` unless a single file replaces it. Other `.bin` files may be data, and stay opaque.
- **Tests.** `test_missing_shard_of_another_format_is_refused`, `test_index_of_torch_shards_without_any_shard_is_refused`.
