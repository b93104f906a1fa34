# Without a control group limit, a version could exhaust the machine's memory

- **Found by:** the project's list of known bugs, from its journal.
- **Symptom:** by reading: a slot on a tmpfs with free space was allocated although the machine lacked the memory.
- **Cause:** only control groups were checked.
- **Fix:** `MemAvailable` plus free swap is a limit too. Memory that others allocate after the check is still not foreseen.
- **Cost:** memory that the kernel does not count as available, such as ZFS's cache, is not used for versions.
- **Test:** `test_version_that_exceeds_the_machines_memory_is_refused`.
