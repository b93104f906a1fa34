# A torn or truncated file was published

- **Found by** a model-run review of the manual, which listed both as limits.
- **Symptom.** A write during a publish that kept the file's size and modification time gave a version of two checkpoints. The watcher published a
  truncated GGUF or `torch.save` file.
- **Cause.** Only `fstat` was compared, and only safetensors files were validated.
- **Fix.** Each read of a source file records a checksum, and is repeated after the last one. The change time was no option, because deleting or
  renaming the source changes it too. A ZIP archive needs its directory, and a GGUF file its last tensor.
- **Cost.** A path is read twice, normally from the page cache, before `publish_async` returns.
- **Left.** A file whose writer stays paused for the whole publish, and a truncated file of another format, look complete.
- **Test.** `tests/publisher/test_file_checks.py`.
