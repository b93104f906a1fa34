# A damaged or full session file stopped an origin's sessions

- **Found by:** a model-run tester of the origins, from reading the code.
- **Symptom:** after a page of `sessions.sqlite3` was damaged, every write failed while `/health` gave 200. An origin could not start if its file had more records than the session limit, expired ones included.
- **Cause:** the file was checked only at a start, and the limit applied to records from the file and from peers.
- **Fix:** a write that finds corruption replaces the file with the sessions in memory. The limit applies only to a gateway's writes, after expiry. A restart no longer renews the age of the stored batches.
- **Cost:** none in normal operation.
- **Tests:** `test_page_that_is_damaged_while_running_fails_no_write`, `test_expired_sessions_do_not_count_toward_the_limit_at_a_start`.
