# `init` acted before it checked its options

**Found by** a tester's script, `operator_failed_init_accepts_data_loss`.

**Symptom.** `init --accept-data-loss` with an option that differed from the stored one failed, but had accepted the loss. It could likewise complete a pending restore.

**Cause.** The command compared its options with the settings that the initialization returned.

**Fix.** It reads the stored settings and compares them first.

**Test.** `test_origins_that_lost_their_logs_take_the_entries_from_the_archive`.
