# The watcher published a copy whose original was just being deleted

- **Found by** a model-run tester of the watcher.
- **Symptom.** A skipped checkpoint was copied and then pruned, and the copy became the head.
- **Cause.** A comparison that failed on missing files counted as proof that different weights share the samples.
- **Fix.** Only a mismatch counts as that proof.
- **Test.** `test_original_that_is_deleted_while_its_copy_is_read_is_recognized`.
