# A stalled directory archive raised no alert

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** after 120 s every origin was `ready`, while publishes failed.
- **Cause:** a call to a file system has no timeout, so no error was recorded.
- **Fix:** a heartbeat that takes 30 s sets `storage_error`.
- **See also:** [the commands' timeout](stalled-directory-hung-commands.md).
- **Cost:** none.
- **Tests:** `test_a_stalled_storage_is_reported`.
