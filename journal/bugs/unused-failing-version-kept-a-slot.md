# A failing version that nothing needed kept its slot

- **Found by** a model-run tester of the fix that caused it.
- **Symptom.** After its session was deleted, a turn on another old version got `version_unavailable`.
- **Cause.** The planner reserved the slot of every version on which an engine failed, without regard to demand.
- **Fix.** Only a version that training awaits, or has a session on, reserves a slot.
- **Test.** `test_unloadable_version_without_demand_keeps_no_slot`.
