# Without `flock`, two fetches into one directory both succeeded

- **Found by:** a model-run reviewer, as the remainder of [an earlier fix](concurrent-fetches-overwrote.md). Reproduced with an injected error, not on NFS or Lustre.
- **Symptom:** a second fetch entered the installation beside the first, and replaced its files.
- **Cause:** every error of `flock` but "held" counted as success. NFS also refuses an exclusive lock on a read-only descriptor, so it never had a lock.
- **Fix:** if `flock` fails, the lock is the exclusive creation of a second file.
- **Cost:** there, SIGKILL to the fetch and [its reaper](stopped-fetch-blocked-the-next.md) during the installation leaves that file. Nothing shows whether its holder lives, so the next fetch waits 600 s and names it.
- **Limit:** a mount whose locks are local to one machine, such as Lustre's `localflock`, reports success, and excludes only that machine's fetches.
- **Test:** `test_fetches_exclude_each_other_without_flock`.
