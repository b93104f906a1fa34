# Hosts that stopped cleanly kept their evaluations' versions pinned

- **Found by:** a model-run tester of the archive's fixes, on real processes.
- **Symptom:** 40 s after agents and workers had exited on SIGTERM, a publish raised `InsufficientSpaceError`.
- **Cause:** origins [keep a departed host's evaluations](cut-off-evaluation-lost-version.md), and an agent that stopped together with its worker sent no report without them.
- **Fix:** a stopping agent waits up to 1 s for its evaluations' workers to drain, and sends a last heartbeat. Origins use a departed host's last report, without the draining workers.
- **Cost:** an agent that has reported an evaluation takes up to 2 s longer to stop. A direct evaluation on a draining worker without an agent keeps its version archived for only 30 s, against a default drain timeout of 10 s.
- **Tests:** `test_stopping_agent_reports_whether_its_evaluations_continue` and `test_last_report_of_a_departed_host_replaces_the_scanned_one`.
