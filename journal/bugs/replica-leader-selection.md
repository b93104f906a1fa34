# A standby preempted a working leader, and never replaced a hung one

- **Found by:** a model-run tester of hosts and replicas, on real processes.
- **Symptom:** with `ReplicaVersions`, a second host for partition 0 took the members if its address sorted first, and otherwise not even from a stopped leader.
- **Cause:** such processes reported no state and no keepalive, so the planner ranked them by address. Workers tied likewise during an in-place reload.
- **Fix:** every process reports the leader that it is linked with, and the leader that most hosts name ranks first. `ReplicaVersions` sends keepalives, and its agent withdraws its address when they stop.
- **Cost:** one local message a second.
- **Test:** `test_standby_does_not_preempt_the_leader_that_members_are_linked_to`, `test_standby_replaces_a_hung_leader_and_remains_the_leader`.
