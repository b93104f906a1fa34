# A healthy fleet of `LocalVersions` processes fired the outage alert

- **Found by:** a model-run tester of the operator's tools, on real processes with Prometheus.
- **Symptom:** `WeightcastNoWorkerAdmits` fired 2 minutes after the first publish, although every pin was admitted (OPS-8).
- **Cause:** its rule counted only workers.
- **Fix:** it reads `fleet_admitting_hosts`, the count that `status` shows.
- **Cost:** `alerts.yaml` must be redeployed. A host with only `LocalVersions` processes now silences the origins' part of the rule in a mixed fleet; the gateways' part still fires.
- **Test:** `test_outage_alert_counts_a_host_whose_only_process_uses_local_versions`.
