# An evaluation waited for an eviction that could not end

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** `weight_version` got 410 after 120 s, although another host had a free slot (VER-1).
- **Cause:** a direct request or a paused worker held the slot on the chosen host. Only training may end such pins, and the host reported nothing.
- **Fix:** after 5 s, the host reports the reload as deferred, so the next host gets it.
- **Cost:** each such host delays the evaluation by 5 s. The only host starts the reload up to 5 s after its slot is free.
- **Test:** `test_reload_that_cannot_force_a_blocked_eviction_is_deferred`.
