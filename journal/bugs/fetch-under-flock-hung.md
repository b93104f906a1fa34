# `flock DIRECTORY weightcast fetch` waited for its own parent

- **Found by:** a model-run tester, on real processes. The fix for concurrent fetches caused it.
- **Symptom:** a script that locked the output directory hung without a message.
- **Cause:** `fetch` locked the directory itself.
- **Fix:** it locks a hidden file there while it installs the version, and then removes that.
- **Cost:** SIGKILL during the installation leaves the empty file, which the next `fetch` removes.
- **Test:** `test_callers_lock_on_the_directory_does_not_block_fetch`.
