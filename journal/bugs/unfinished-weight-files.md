# Empty and headerless weight files were published

- **Found by** a model-run tester, on real processes.
- **Symptom.** The watcher published a GGUF file whose header was still zeros, and then skipped the complete one. Empty files, and shards without their index, were published too.
- **Cause.** A file was checked only if it began with its format's magic bytes, and an index only if it existed.
- **Fix.** The name declares the format: a GGUF, NumPy or `torch.save` file needs a header, and a NumPy file all its data. No weight file may be empty, except a `.distcp`.
  Beside `config.json`, numbered shards need their index.
- **Cost.** Shards without an index are refused, although some engines load them.
- **Left.** A file that has its header and its full size while its writer is paused, and a truncated file of another format, look complete.
- **Test.** `test_truncated_weights_are_refused`, `test_weights_whose_header_is_only_reserved_are_refused`, `test_damaged_directory_is_refused` and `test_torch_shards_of_a_model_need_their_index`.
