# Two clocks that NTP had corrected outvoted the right one

- **Found by:** a model-run tester, on real processes with libfaketime. [The fix for corrected clocks](corrected-clocks-discarded-sessions.md) caused it.
- **Symptom:** all three origins rebooted, two with clocks that were 1,000 s ahead until a step after their start. All 20 sessions then got `session_expired`.
- **Cause:** those two had removed the sessions as expired. They still reported their clocks as of their start, so the third discarded the only copy.
- **Fix:** until it has caught up, an origin whose clock has stepped by more than 5 s reports none, and so outvotes no peer.
- **Limit:** a majority whose clocks are still equally wrong when they are compared outvotes the right one.
- **Test:** `test_clocks_that_have_been_corrected_outvote_no_clock`.
