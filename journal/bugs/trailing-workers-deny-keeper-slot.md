# A new keeper gets neither of two slots beside workers that always trail (open)

- **Found by:** the project's list of known issues.
- **Symptom:** with two one-version workers, loads of 4 s and a publish every 3 s, a session's turn got 410 after 120 s and 41 reloads (P8).
- **Cause:** the loading version has one slot. The other has the last version that loaded, to which the workers return if that load fails.
- **Tried:** giving that second slot to the keeper. The turn then took 6 s (one run).
- **Not adopted:** by reading, a load that fails after that eviction leaves the host without any loadable version (PIN-4), for as long as the head is bad. The earlier script for that fault still passed, but its
  head fails at once. Two slots cannot hold all three versions, and an outage of the host ranks above one aborted request.
- **Test:** `test_new_keeper_gets_one_of_two_slots_beside_workers_that_always_trail`, an expected failure.
