# Two hosts with stalled downloads alternated on a reload

- **Found by:** a model-run tester who checked clients' records.
- **Symptom:** two of four hosts lost large packets. They made six attempts each, the healthy ones none, and the request got 410 after 120 s.
- **Cause:** a host's report of its failure expired during the next host's attempt, and the planner then ranked it first again.
- **Fix:** the planner remembers the order of failures, and chooses a host that has not failed on the version, or else the one that did first. So it does for keepers.
  The request now finishes after 20.5 s.
- **Cost:** each stalled host still takes its 10 s.
- **Tests:** `test_every_host_tries_a_stalled_reload_before_any_repeats_it`, `test_every_worker_tries_a_failed_reload_before_any_repeats_it`.
