# Two fetches into one directory both succeeded

- **Found by** a model-run tester of the commands.
- **Symptom.** Without `--overwrite`, one replaced the other's files in 51 of 110 attempts.
- **Cause.** Nothing excluded another fetch between the last check and the renames.
- **Fix.** Both happen under a `flock` of the directory, and the second fetch is refused. A file system without `flock` behaves as before.
- **Test.** `test_fetch_is_refused_while_another_installs`.
