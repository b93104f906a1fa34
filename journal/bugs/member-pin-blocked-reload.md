# A pin on one host of a replica blocked a reload

- **Found by:** a model-run tester of the fixes, on real processes.
- **Symptom:** `weight_version` got 410 at the resume timeout, although another replica was idle (VER-1).
- **Cause:** the planner does not see a version that a `LocalVersions` process pins on only one host. That host never evicts it, and deferred a reload only behind an eviction.
- **Fix:** a host defers the reload of an old version whatever occupies its slot for 5 s. The request gets 200 after 5.3 s.
- **Not tried:** the same with a training request that waits, whose reload is never deferred this way.
- **Test:** `test_reload_whose_slot_has_an_unplanned_pin_is_deferred`.
