# Failed loads extended the resume timeout

- **Found by** a model-run tester of the fix that caused it.
- **Symptom.** A request on an unloadable version got its 410 after 249 to 295 s, instead of about 120.
- **Cause.** Each of the first eight failed loads restarted the timeout.
- **Fix.** Only the first does, so that another host still has the time for a reload.
- **Test.** `test_only_the_first_failed_load_restarts_the_resume_timeout`.
