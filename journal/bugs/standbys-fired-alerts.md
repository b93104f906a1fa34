# A healthy replica's standbys fired two alerts for good

- **Found by:** a model-run tester of the operator's tools, on real processes with Prometheus.
- **Symptom:** `fleet_max_lag_versions` equalled the head, and `fleet_failing_workers` was 1, while the replica served every version (OPS-8, OPS-10).
- **Cause:** an idle standby has `serving_version` 0, and a standby member reports its refused link as its error. The totals counted both.
- **Fix:** while another process serves its partition, a standby worker adds no lag, and a responsive standby member is not failing. Its host's version still counts.
- **Cost:** no alert covers a standby member that cannot reach the leader. `status` still lists its error.
- **Test:** `test_totals_omit_idle_standbys_only_while_their_replica_has_links`.
