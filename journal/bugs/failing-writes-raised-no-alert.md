# No alert covered an origin that could not write its log or its sessions

- **Found by:** a model-run tester, as a lead.
- **Symptom:** `/health` was 503, but no metric changed.
- **Cause:** `WeightcastOriginNotReady` used `active`, which covers only recovery.
- **Fix:** it uses the new gauge `healthy`, which follows `/health`.
- **Cost:** redeploy `alerts.yaml`.
- **Tests:** `test_origin_that_cannot_write_its_log_is_reported`.
