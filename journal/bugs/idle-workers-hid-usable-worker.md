# Eight idle workers that could not run a request hid the one that could

- **Found by** a model-run tester of the core.
- **Symptom.** Beside eight idle workers with other `engine_parameters`, a lost worker's streams ended with `version_unavailable` after 120 s. Beside
  eight lagging ones, `min_weight_version` got 503. A usable worker had capacity.
- **Cause.** A round tries the eight least loaded workers, and the next round forgot which those were.
- **Fix.** After its first two attempts, a round takes workers that the request has not tried, until none is left. Up to eight workers are all tried
  in each round, as before.
- **Cost.** A waiting request remembers those workers. It covers about 16 a second, so one usable worker among 1,000 can take a minute to find.
- **Test.** `test_idle_workers_that_cannot_run_a_request_hide_no_other`.
