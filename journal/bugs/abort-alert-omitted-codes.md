# `WeightcastRequestsAbort` omitted two codes

- **Found by:** a model-run review.
- **Symptom:** requests that ended with `client_timeout` or `memory_limit_exceeded` raised no alert.
- **Cause:** both codes were added after the rule.
- **Fix:** the rule has them.
- **Cost:** redeploy `alerts.yaml`.
- **Tests:** `test_abort_alert_covers_every_abort_code` compares the rule with the manual's table.
