# A stalled directory archive hung `versions`, `fetch` and `audit`

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** with `--archive-url file://...`, the commands waited for as long as the file system stalled.
- **Cause:** a system call has no timeout. A timeout on the event loop is not enough, because the interpreter joins the pool's blocked thread at exit.
- **Fix:** these readers make each read, and each page of a listing, on a daemon thread, and raise `StorageUnavailableError` after the bucket's timeout of 20 s.
- **Limits:** origins and learners retry indefinitely, which would accumulate threads, so they keep their own timeouts. A process at its thread limit reads without a timeout.
- **Cost:** one thread start for each read. A single read that takes 20 s fails, as on S3.
- **Tests:** `test_read_of_a_stalled_directory_archive_ends_by_its_timeout`, and `test_command_exits_while_a_read_is_stalled`, in which a FIFO replaces an object.
