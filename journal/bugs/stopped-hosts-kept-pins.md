# Hosts that stopped cleanly kept their evaluations' versions pinned

- **Found by:** a model-run tester of the archive's fixes, on real processes.
- **Symptom:** 40 s after agents and workers had exited on SIGTERM, a publish raised `InsufficientSpaceError`.
- **Cause:** origins [keep a departed host's evaluations](cut-off-evaluation-lost-version.md), and an agent that stopped together with its worker sent no report without them.
- **Fix:** a stopping agent waits up to 1 s for its evaluations' workers to drain, and sends a last heartbeat. Origins use a departed host's last report, without the draining workers.
- **Cost:** an agent that has reported an evaluation takes up to 2 s longer to stop. A worker whose drain timeout exceeds the grace period of 30 s still counts; at first it did not, and a model-run tester's running evaluation lost its version (`test_evaluation_that_may_outlast_the_grace_period_in_a_drain_stays_pinned`).
- **Tests:** `test_stopping_agent_reports_whether_its_evaluations_continue` and `test_last_report_of_a_departed_host_replaces_the_scanned_one`.
