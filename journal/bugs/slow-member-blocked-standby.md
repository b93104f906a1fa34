# A replica's member on a very slow link was never replaced

- **Found by:** a model-run tester of the last fixes.
- **Symptom:** at 1 Mbit/s the replica refused everything, although a standby had the head.
- **Cause:** any progress restarted the 10 s before a takeover.
- **Fix:** progress does not count once the member is more than 3 versions behind the standby.
- **Test:** `test_member_whose_download_progresses_is_not_behind_a_standby`.
