# Versions that retention had dropped made every origin unhealthy

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** an evaluation pinned version 1 while later ones were dropped. With one of five origins down, the restart of another gave 503 on all four.
- **Cause:** origins reported only their first stored version, so the silent one seemed to have every later version.
- **Fix:** they report ranges. An unprotected version that no peer has sent or reported does not count as missing.
- **Cost:** none.
- **Tests:** `test_origin_is_healthy_without_a_version_that_no_peer_has_reported`.
