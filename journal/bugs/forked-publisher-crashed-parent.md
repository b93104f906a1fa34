# A new publisher in a forked child crashed its parent

- **Found by** a model-run tester, on real processes.
- **Symptom.** With an `s3://` archive, the parent died of SIGSEGV. With `file://`, the child hung.
- **Cause.** obstore has one runtime for the process. A forked child shares its epoll instance, and lacks its threads.
- **Fix.** `Bucket` refuses any process other than the first that used the library, and names `spawn`.
- **Test.** `test_forked_child_is_refused_and_its_parent_continues`.
