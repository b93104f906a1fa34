# A copy of the last checkpoint undid a rollback

- **Found by** a model-run tester of the clients.
- **Symptom.** After `rollback` and `revoke`, `cp -r step_3 debug` made the revoked weights the head again.
- **Cause.** A checkpoint with the last one's weights is published, because a step may change nothing. The watcher assumed that those weights were still the head.
- **Fix.** It reads the head first, and ignores the copy unless that is its own last publish.
- **Cost.** One read of the log for each such checkpoint.
- **Test.** `test_copy_of_the_last_checkpoint_does_not_undo_a_rollback`.
