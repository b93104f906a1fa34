# A hung origin raised no alert

- **Found by:** a model-run tester of the operator's tools, on real processes.
- **Symptom:** `connected_origins` stayed 3 while one origin was paused.
- **Cause:** its kernel keeps the agents' connections open, and the rule counted only those.
- **Fix:** `WeightcastOriginUnreachable` also counts the origins whose metrics Prometheus has.
- **Cost:** it fires unless Prometheus scrapes every origin.
- **Test:** `test_alert_for_an_unreachable_origin_does_not_rely_only_on_connections` checks the rule's text only.
