# The verl adapter let trajectories mix versions by default

- **Found by:** the manual, which listed it as a limit.
- **Symptom:** each sync aborts generation, and verl continues the trajectory on the new weights.
- **Cause:** verl's client does so unconditionally in its v1 trainer (`workers/rollout/llm_server.py` in 0.10). A checkpoint engine sees neither requests nor that configuration, and its servers hold one version.
- **Fix:** no fix is possible in the transport, so the engine refuses to start without `allow_mixed_versions=true`.
- **Cost:** every verl job needs that option.
- **Test:** `test_mixed_versions_must_be_accepted`.
