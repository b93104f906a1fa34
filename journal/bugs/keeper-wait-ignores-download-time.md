# The wait for a new keeper leaves no time for the download (open)

- **Found by:** a model-run tester of [the fix that caused it](keeper-displaced-other-workers.md).
- **Symptom:** with two slots, three one-version workers, loads of 12 s and downloads of 10 s, a version published during an evaluation's load was served after 37 s instead of 25 s.
- **Cause:** the wait is limited to 28 s less one reload, whatever the download takes.
- **Tried:** subtracting the duration of the host's last reload from the wait. One run each, on the same host:

| Case | Unchanged | Shorter wait |
|---|---|---|
| The symptom: time until the version is served | 37 s | 25 s |
| An evaluation, with a sparse publish every 28 s | 33 s | No answer in 180 s; 12 reloads |
| The same with a dense publish every 36 s, whose download is about as long as a reload | 39 s | No answer in 180 s; 9 reloads |

- **Undone:** one late version became a request that never ran. The keeper's load, the download and the next load use one slot in turn and take 34 s,
  so no wait satisfies both. Taking the other slot loses the version in service.
- **Not fixed:** the wait stays, because without it consecutive evaluations kept every worker from a new version for 99 s.
- **Test:** `test_wait_for_a_keeper_leaves_time_for_the_download`, an expected failure.
