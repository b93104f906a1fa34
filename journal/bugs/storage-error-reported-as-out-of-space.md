# Any storage error was reported as out of space

**Found by** a model-run tester of operations, on real processes.

**Symptom.** With the object store down, `out_of_space` was 1 and `status` showed that state.

**Cause.** Both were derived from the presence of `storage_error`.

**Fix.** The origin records whether the error was `InsufficientSpaceError`. Other errors have the state, metric and alert of `storage_error`.

**Cost.** A new value of an origin's `state` in `status --json`.

**Tests.** In `tests/storage/test_storage_recovery.py`: `test_only_a_full_storage_is_reported_as_out_of_space`.
