# A rolling restart stopped publishing for about max_pin_seconds

- **Found by:** a model-run tester of the origins.
- **Symptom:** with an archive of the documented size, 9 publishes in a row raised `InsufficientSpaceError` after each origin had restarted once.
- **Cause:** the time of each version was only in memory, so a restarted origin dated all of them from its start.
- **Fix:** the ages are saved in `retention.json` (format 2, with a checksum), and a starting origin also takes them from its peers. The time without a process counts only within one boot. No wall clock is used.
- **Cost:** the file is rewritten after each publish, without fsync.
- **Tests:** `tests/archive/test_retention.py`: `test_restart_keeps_the_ages_of_the_versions`, `test_replaced_origin_adopts_the_ages_that_a_peer_knows`.
