# A transient SQLite error deleted the session database

**Found by** a tester's script, `operator_start_without_inodes_deletes_sessions`.

**Symptom.** Two origins started without free inodes. A confirmed session was lost, and a deleted one ran again.

**Cause.** The load removed the database after every error but SQLITE_FULL.

**Fix.** Only the error codes of corruption remove it. Another error fails the start, as it does for the log.

**Cost.** An origin whose session file has a permanent I/O error exits until the operator removes that file.

**Test.** `test_transient_error_fails_the_load_and_keeps_the_database`.
