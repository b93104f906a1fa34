# An unloadable head displaced a session's version and blocked its reload

**Found by** a model-run tester of the hosts.

**Symptom.** After two publishes that the engine could not load, all four hosts had evicted a session's version. Each had a free slot, none
reloaded it, and the turn aborted.

**Cause.** The host ranked a head on which its engines had failed above a retained version. The version in service then had the slot that
the plan counted on, and a reload never took the last one.

**Fix.** Such a head is evicted before a retained version. A reload takes the last slot while an older version is in service.

**Cost.** The next version is not staged on that host. `weightcast_agent_urgent_evictions_total` has the new cost `unloadable`.

**Test.** `test_unloadable_head_displaces_no_retained_version_and_blocks_no_reload`.
