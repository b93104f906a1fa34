# A slow reader's connection was reset

- **Found by:** a model-run tester of the gateway.
- **Symptom:** a stream that was read at 8 kB/s was reset after 4 MB as unread.
- **Cause:** progress was measured on the transport's buffer, which does not change until the kernel's has sent megabytes.
- **Fix:** progress is the count of acknowledged bytes in `TCP_INFO`.
- **Cost:** one system call per connection every 15 s.
- **Tests:** `test_reader_that_frees_only_the_kernels_buffer_is_not_reset`.
