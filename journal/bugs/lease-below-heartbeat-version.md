# A superseded cluster leased a version that its successor did not wait for

- **Found by:** a model-run tester, as a lead. Reproduced on real processes by a model-run developer.
- **Symptom:** a host that lagged by three versions had lost its lease when the origins were paused. A new cluster published version 5, the origins resumed, and that host gave 101 outputs on version 1 (P5).
- **Cause:** a successor assumes a lease on the oldest version in the last heartbeats. The origins checked only that their heartbeat named some lease, both for the 5 s lease after a pause and before a grant that a crash could hide.
- **The same mistake elsewhere:** a heartbeat or a grant that was in progress during the pause counted as seen. Origins that resumed after `init` had read their heartbeats, but before the claim, granted whole leases.
- **Fix:** a lease below the heartbeat's version waits for the next heartbeat, and is refused between a pause and the check of the owner. That check takes the record number of any registered successor, and `init` reads the heartbeats once more after it has registered.
- **Cost:** such a lease waits up to 1.5 s for the storage, or 2.5 s after a pause. The check also lists the registrations. An `init` that a resumed cluster overtakes fails at its timeout, as when that cluster publishes.
- **Tests:** in `tests/storage/test_lease_grants.py`, `test_resumed_origin_grants_no_lease_below_the_version_of_its_heartbeat`, `test_lease_on_an_older_version_is_in_a_heartbeat_before_its_grant`, `test_resumed_origin_preempts_a_cluster_that_has_read_its_heartbeat` and `test_heartbeat_that_spans_a_pause_covers_no_lease`.
