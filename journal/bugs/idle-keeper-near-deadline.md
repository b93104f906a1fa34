# An idle session's keeper missed P4 with loads of 22.4 to 28.8 s

- **Found by:** a model-run tester of [the earlier fix](idle-keeper-with-slow-load.md).
- **Symptom:** with loads of 24 s, the keeper served the head after 44.1 s, and the other worker after 24.0 s.
- **Cause:** the planner took a reload for 1.25 load times, saw no idle time left, and kept the full 20 s. An idle keeper has no hand-offs to wait for.
- **Fix:** such a keeper stays for 1 s. It then served the head after 25.0 s, and after 29.1 s with loads of 28 s.
- **Cost:** with such loads, a turn after 1 s without a request on its version waits for a load.
- **Not changed:** slower loads keep the 20 s, because they leave too little time for P4 in any case.
- **Test:** `test_idle_keeper_time_starts_at_the_publish_and_leaves_time_for_the_load`.
