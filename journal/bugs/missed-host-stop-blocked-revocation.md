# After a rolling restart, `revoke` waited 16 minutes for a host that had stopped cleanly

- **Found by:** a tester of the core.
- **Symptom:** one origin was cut off when the host stopped. `revoke` succeeded until the origins had restarted.
- **Cause:** a recovery takes the union of the peers' host tables, so it spread the one stale record.
- **Fix:** a removal leaves a tombstone with its sequence, which is saved and copied with the table. It cancels only records up to that sequence. A host ID lasts for one boot, so a later agent's sequences are higher.
- **Cost:** one record per stopped host until the removed one would have expired. Earlier releases ignore it.
- **Test:** `tests/log/test_host_removal.py`.
