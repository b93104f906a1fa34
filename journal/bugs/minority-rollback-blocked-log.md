# A rollback to a version on one origin blocked the log

- **Found by** a model-run tester of the origins.
- **Symptom.** With unequal archive limits and one origin stopped, every publish, revocation and read failed after a rollback had timed out.
- **Cause.** One copy sufficed to propose the entry. Its origin accepted it, the other could never fit the weights, and the version stayed undecided.
- **Fix.** On disks, a majority must hold the upload first, and each protects it for 2 s, until the proposal does.
  A first fix counted the holders as lacking the upload. A model-run tester showed that it refused at once while one holder restarted.
- **Cost.** A rollback waits, until its timeout, while only a minority of the running origins has the version. `fetch` and `publish` still work then.
- **Test.** `test_version_that_only_a_minority_archives_is_refused`.
