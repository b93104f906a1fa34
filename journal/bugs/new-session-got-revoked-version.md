# A new session got 410 for a version that it had not named

- **Found by:** a model-run tester of the clients, on real processes.
- **Symptom:** while an agent was paused during a revocation, `POST /v1/sessions` returned `version_revoked`, which ended a TRL run.
- **Cause:** the gateway took the version of the first worker that admitted its probe, and checked revocations afterward.
- **Fix:** a probe that gets a revoked version counts as that worker's refusal. The gateway tries other workers, and otherwise answers 503.
- **Cost:** none.
- **Tests:** `tests/gateway/test_revoked_probe.py`.
