# An idle session's turn aborted on hosts with two slots and several workers

- **Found by:** a model-run tester of the last fixes.
- **Symptom:** with loads of 8 s every 10 s, the turn got 410 after 120 s.
- **Cause:** idle sessions had begun to lose their keeper, and the host's other worker always needed the slot that the next keeper had to download into.
- **Fix:** in such a fleet, idle sessions keep their keeper, as they did before.
- **Cost:** there, an idle session still holds a worker on an old version for up to `max_pin_seconds`, which misses P4.
- **Test:** `test_idle_sessions_keep_their_keeper_if_workers_share_two_slots`.
