# A new publisher's first publish ignored its timeout on storage

**Found by** a model-run tester of the storage, on real processes.

**Symptom.** With `timeout_seconds=60` it failed after 2 s of an outage. With `timeout_seconds=3` it waited through a stall of 25 s.

**Cause.** The read of the head's schema was neither repeated nor bounded. A cancelled read waited for its thread, and the writes of the index and of a required full copy ran on the caller's.

**Fix.** The schema is read until the timeout. A request to the storage shares no buffer with its caller, which therefore stops waiting at its deadline. `init` also repeats a request that may succeed later.

**Cost.** A full copy's writer holds a copy of each of its 4 segments: 128 MiB.

**Tests.** In `tests/storage/test_storage_recovery.py`: `test_a_first_publish_waits_through_an_outage`, `test_a_stalled_request_does_not_outlast_the_timeout`.
