# An origin never saved the sessions that its full disk had refused

- **Found by:** a model-run tester who checked a record of requests against the promises.
- **Symptom:** after a disk was full for 2 s, `/health` was 200, but a restore from that disk revived a deleted session and lost an open one.
- **Cause:** a failed save dropped its session IDs. The records stayed in memory, so the peers' copies changed nothing and queued nothing.
- **Fix:** the IDs of a failed save are retried every second until they are saved or expire, and `/health` is 503 with the error meanwhile.
- **Cost:** an origin that cannot save a session is unhealthy.
- **Tests:** `test_sessions_that_a_full_disk_refused_are_saved_later`.
