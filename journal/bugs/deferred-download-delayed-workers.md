# A deferred download made workers miss P4

- **Found by:** a model-run tester of [the fix that caused it](slow-loads-evicted-retained-version.md).
- **Symptom:** beside a worker with loads of 35 s, one with loads of 10 s served a version after 37 s instead of 17 s.
- **Cause:** the download waited while any worker loaded.
- **Fix:** the wait ends 2 s after any worker has loaded the current version.
- **Cost:** a host whose workers load at different speeds evicts its retained version again, unless it has a fourth slot.
- **Not fixed:** with downloads of 7 s, loads of 18 s and a publish every 19 s, a retaining host took up to 37 s, because the two no longer overlap. Without the wait it took 45 s.
- **Test:** `test_slow_load_defers_nothing_for_a_worker_that_has_finished_its_own`.
- **Tried later:** ending the wait at 30 s less the download and the last load. The slowest version took 32.0 s instead of 36.6 s (one run each), so P4 was still missed. Not adopted: after the wait, the download evicts the retained version.
  Three slots cannot hold that one, the one in service, the loading one and the download. The expected failure is `test_deferred_download_leaves_time_for_its_own_load`.
