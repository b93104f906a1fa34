# A replica's member that stayed more than 3 versions behind was never replaced

- **Found by:** a model-run tester of [the earlier fix](slow-member-blocked-standby.md).
- **Symptom:** the replica gave no output for 55 s, although a standby had the head.
- **Cause:** the 10 s before a takeover restarted whenever the member reached the version that the standby had at their start.
- **Fix:** that counts only within 3 versions of the standby, or if no standby has dialed for 10 s.
- **Cost:** none.
- **Test:** `tests/replica/test_standby_takeover.py`.
