# A running evaluation kept a gateway's only reachable worker

- **Found by:** a model-run tester of the core, on real processes.
- **Symptom:** with two one-version workers, every new request got 503 after the gateway lost its link to the one on the head (VER-2).
- **Cause:** a gateway reported unreachable workers only for the old versions that they retain, so the planner never learned of this one.
- **Fix:** it also reports them for each of its running evaluations. One that runs through another gateway is not covered.
- **Cost:** the evaluation waits, and can end at the resume timeout.
- **Test:** `test_gateway_reports_an_outage_for_its_running_evaluation`.
