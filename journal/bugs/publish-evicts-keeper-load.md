# With two slots, each publish evicted the version that a new keeper was loading

**Found by** a model-run tester of the fix for idle sessions, which made such loads routine.

**Symptom.** With loads of 5 s and a publish every 4 s, the turn of a session that had lost its keeper did not run in 130 s.

**Cause.** A load protected its version's slot only within 3 versions of the current one, as for new requests. And with
loads of 8 s every 10 s, the chosen worker always trailed by one version, which occupied the slot for the download.

**Fix.** A load that the planner has assigned is protected at any lag. The host skips its current version instead, which that worker no
longer serves. A host with two slots evicts a trailing version once all its workers have such an assignment.

**Cost.** That host skips versions during the load.

**Not fixed.** By reading only: with two slots a publish still cancels the download of such a version, so that must fit in a publish interval.
Another worker on the host that always trails can still occupy the slot.

**Tests.** `tests/fleet/test_engine_load_eviction.py`.
