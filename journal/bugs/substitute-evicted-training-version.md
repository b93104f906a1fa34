# An evaluation's substitute holder evicted the only reachable copy of a training version

- **Found by:** a model-run tester of [the fix that caused it](unreachable-holder-blocked-reload.md).
- **Symptom:** a gateway lost its link to one of two hosts. An evaluation then took the other's slot, and eight training streams aborted (P8).
- **Cause:** a host gave up a version if any other had confirmed it, even an unreachable one.
- **Fix:** a reachable host gives up a training version only for a reachable copy. An evaluation's version has no such protection, so training gets the slot in either order.
- **Cost:** while a gateway reports a host as unreachable, a second copy of its versions may keep a slot that another version needs.
- **Test:** `test_training_gets_the_only_reachable_slot`.
