# A log record that was in flight during a copy's takeover was published

- **Found by:** a model-run tester, as a lead. A model-run developer reproduced it on real processes, with a proxy that held the request.
- **Symptom:** a backup that was restored at other addresses confirmed `revoke 1`. The original origins' rollback to version 1 then reached the storage, and the copy served it as version 3.
- **Cause:** a takeover wrote only `owners/ID`, so the number of the next record stayed free.
- **Fix:** each origin of the copy appends a claim before it becomes active. If the late record wins, the origin imports it first. An origin that meets a claim of its own cluster reads the owner again, so the original does not continue after it. A takeover that stopped after writing the owner is repeated while a majority of the heartbeats is the original's.
- **A wrong guess:** the earlier entry expected a new format. A claim with the same `cluster_id` is a valid record, and `clusters/ID.NUMBER` lets the repair rebuild it.
- **Cost:** two more small objects per origin and takeover. A clean change of the origin list writes none.
- **Tests:** in `tests/storage/test_copy_fence.py`, `test_record_in_flight_is_refused_after_a_copy_has_taken_over` and the three after it.
