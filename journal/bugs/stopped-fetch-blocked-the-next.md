# Without `flock`, a killed fetch blocked every later one

- **Found by:** a model-run tester, on real processes with a preloaded `flock` that fails as on NFS or Lustre. The fix for concurrent fetches there caused it.
- **Symptom:** after SIGKILL while a fetch synced its files, later fetches into that directory hung on its lock file.
- **Cause:** only the fetch's own process removed the lock file.
- **Fix:** a reaper removes it, as it does the staging directory.
- **Limit:** the file remains if the reaper dies too, as in a crash of the machine. The next fetch names it after 600 s.
- **Test:** `test_killed_fetch_releases_its_lock_without_flock`.
