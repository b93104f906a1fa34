# A majority discarded its sessions after NTP corrected its clocks

- **Found by:** a model-run tester, on real processes. [The fix for one wrong clock](one-wall-clock-dated-two-copies.md) caused it.
- **Symptom:** one origin of three was down. The others rebooted with clocks that were 10 s behind and ahead until a step after their start. All 20 sessions then got `session_expired`.
- **Cause:** each origin compared its own clock, as of its start, with the peers' current clocks. So each was outvoted by the other's corrected clock.
- **Fix:** until it has caught up, an origin reports its clock as of its start, so all origins judge the same values.
- **Test:** `test_clocks_that_are_corrected_after_the_start_lose_no_session`.
