# The samples of a skipped checkpoint blocked a mostly frozen model

- **Found by** the model that fixed the watcher, while making those samples outlast a restart.
- **Symptom.** Training continued from a skipped, deleted checkpoint, changed no sampled byte, and kept only its last checkpoint. Each was ignored as a copy.
- **Cause.** Every checkpoint with the same samples counted as a copy, although they differed from each other.
- **Fix.** The watcher remembers the checksum of the first presumed copy, and publishes any other. At most one checkpoint of such a run is skipped.
- **Test.** `test_samples_of_a_skipped_checkpoint_do_not_block_a_mostly_frozen_model`.
