# Protecting a replay aborted requests with a grammar or a penalty

- **Found by** a model-run review of the [fix for restarted replays](publishes-restart-replay.md).
- **Symptom.** At `--max-loaded-versions`, a publish unloaded a version whose requests cannot resume, although the replaying version's requests could.
- **Cause.** That fix took every request of a gateway for movable, without asking the engine. Among old versions it did not consider it at all.
- **Fix.** The choice uses the same condition as the hand-off, and a version whose training requests would abort ranks after one with a replay.
- **Cost.** The replay starts again in that case.
- **Test.** `test_replay_is_not_protected_at_the_cost_of_a_request_that_cannot_resume`.
