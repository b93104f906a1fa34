# Two fetches into one directory both succeeded

- **Found by** a model-run tester of the commands.
- **Symptom.** Without `--overwrite`, one replaced the other's files in 51 of 110 attempts.
- **Cause.** Nothing excluded another fetch between the last check and the renames.
- **Fix.** Both happen under a `flock` of the directory, for which a fetch waits up to 600 s. A first fix refused at once, and a model-run tester showed that this failed concurrent fetches with `--overwrite`. A file system without `flock` behaves as before.
- **Test.** `test_concurrent_fetches_install_one_at_a_time`.
