# A stalled disk blocks a host's updates without a timeout (open)

- **Found by:** the project's list of known issues.
- **Cause:** a slot is reused only after every call on it has ended, because a late write would change the next version. And a download counts a
  busy link as progress, so it never yields.

Two timeouts were tried in one process, on a real updater with three slots and a blocked `write_payload`:

| Variant | One write stalls | Every write stalls for 10 s |
|---|---|---|
| Unchanged | No update within 15 s | No update; the retained version stays |
| A release times out, and its slot stays unused until the call ends | No update: no release began | Not run |
| Also, a download with a stalled call fails and closes that link | It reached the head | No update; **the retry evicted the retained version** |

- **Not fixed:** all slots are on one file system, so the last column is the usual case. No timeout can store a version there, and it would abort requests
  that now finish. Every variant reached the head once the writes resumed.
- **Test:** `test_withdrawal_of_a_version_ends_while_its_storage_is_stalled`, an expected failure.
