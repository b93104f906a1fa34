# The wait for a new keeper leaves no time for the download (open)

- **Found by:** a model-run tester of [the fix that caused it](keeper-displaced-other-workers.md).
- **Symptom:** with two slots, three one-version workers, loads of 12 s and downloads of 10 s, a version published during an evaluation's load was served after 37 s instead of 25 s.
- **Cause:** the wait is limited to 28 s less one reload, whatever the download takes.
- **Not fixed:** no fix was tried. The wait stays, because without it consecutive evaluations kept every worker from a new version for 99 s.
- **Test:** `test_wait_for_a_keeper_leaves_time_for_the_download`, an expected failure.
