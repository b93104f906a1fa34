# With two slots, each publish evicted the version that a new keeper was loading

**Found by** a model-run tester of the fix for idle sessions, which made such loads routine.

**Symptom.** With loads of 5 s and a publish every 4 s, the turn of a session that had lost its keeper did not run in 130 s.

**Cause.** A load protected its version's slot only within 3 versions of the current one, as for new requests.

**Fix.** A load that the planner has assigned is protected at any lag. The host skips its current version instead, which that worker no
longer serves. The same turn now takes 18 s, most of it a wait for a slot.

**Cost.** That host skips versions during the load.

**Not fixed.** By reading only: with two slots a publish still cancels the download of such a version, so that must fit in a publish interval.

**Test.** `test_publish_skips_the_current_version_for_an_assigned_load`.
