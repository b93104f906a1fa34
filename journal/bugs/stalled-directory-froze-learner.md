# A stalled directory archive stopped every thread of the learner

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** no training step ran after `publish_async`, and no timeout was raised. A starting origin answered no `/metrics`.
- **Cause:** obstore's `LocalStore` resolves its path while it holds the GIL.
- **Fix:** the process first resolves the path and calls `statvfs`, which release the GIL.
- **Limits:** a stall that begins between those calls and the library's, once in a process.
- **Cost:** none.
- **Tests:** `test_the_library_opens_no_directory_before_its_file_system_answers` checks the order of the calls. The tester's script, which needs FUSE, shows the effect.
