# An evaluation of an unloadable head outlasted the resume timeout

- **Found by** a model-run tester of the core.
- **Symptom.** With a timeout of 40 s, it had no answer after 200 s.
- **Cause.** Every load counted as progress, and a worker retries the head at least every 30 s.
- **Fix.** Once a worker's retry of a version has failed too, its loads of that version no longer count. The first retry still does, because it
  may be a slow restart after a crash. The finder's request now ends after 42.5 s.
- **Cost.** A request does not wait beyond the timeout for a worker's third attempt.
- **Test.** `test_only_the_first_retry_of_a_failed_load_is_progress`.
