# A cast merged unrelated safetensors files

- **Found by** a model-run tester of the publisher.
- **Symptom.** With `--dtype`, a value head's file vanished into `model.safetensors`, and a base model into its adapter's file.
  `--partition-count` also merged a value head, and a cast renamed `diffusion_pytorch_model.safetensors`.
- **Cause.** The tensors of all safetensors files were laid out as one mapping.
- **Fix.** Only `model.safetensors` or its shards are laid out anew. Any other file is cast under its own name, and its index gets the new size.
- **Cost.** A cast no longer renames a single file such as `step_5.safetensors` to `model.safetensors`.
- **Test.** `tests/publisher/test_checkpoint_files.py`.
