# A host without space blocked a later reload

- **Found by:** a model-run tester of hosts.
- **Symptom:** a resumed request aborted after 120 s, although another host had space and a slot.
- **Cause:** after one failed allocation, the host neither started the next reload nor reported it, so the planner kept the assignment.
- **Fix:** unless an eviction is freeing a slot, it reports the reload as deferred, and the planner assigns another host.
- **Cost:** that host tries the version up to 5 s after it has space again.
- **Test:** `test_reload_that_fails_for_lack_of_space_is_reported_as_deferred`.
