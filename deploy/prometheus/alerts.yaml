groups:
  - name: weightcast
    rules:
      - alert: WeightcastOriginNotReady
        expr: weightcast_origin_healthy == 0 or weightcast_origin_archive_missing_versions > 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} counts as failed; its /health names the cause"
      - alert: WeightcastOriginUnreachable
        # 3 is the length of WEIGHTCAST_ORIGINS. A hung origin stays connected, but has no metrics.
        expr: max(weightcast_agent_connected_origins) < 3 or (count(weightcast_origin_active) or vector(0)) < 3
        for: 1m
        annotations:
          summary: "An origin is unreachable or hangs; run `weightcast status`"
      - alert: WeightcastOriginOutOfSpace
        expr: weightcast_origin_out_of_space == 1
        annotations:
          summary: "{{ $labels.instance }} could not store a version; its /health names the cause"
      - alert: WeightcastOriginStorageFails
        expr: weightcast_origin_storage_error == 1
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive's storage; its /health names the cause"
      - alert: WeightcastGatewayRosterStale
        expr: weightcast_gateway_roster_age_seconds > 30
        annotations:
          summary: "{{ $labels.instance }} reaches no origin and learns of no new worker"
      - alert: WeightcastHostsLag
        expr: max by (model) (weightcast_origin_fleet_max_lag_versions) > 1
        for: 1m
        annotations:
          summary: "The slowest worker is {{ $value }} versions behind"
      - alert: WeightcastHostsRefuse
        # Some host is always reloading in a large fleet; WeightcastEnginesFail covers failures.
        expr: max by (code, model) (weightcast_origin_fleet_refusing_hosts{code!="workers_refuse"}) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} hosts refuse new requests with {{ $labels.code }}"
      - alert: WeightcastNoWorkerAdmits
        expr: |
          (max by (model) (weightcast_origin_fleet_admitting_hosts) == 0 and max by (model) (weightcast_origin_head_version) > 0)
          or (weightcast_gateway_admitting_workers == 0 and weightcast_gateway_head_version > 0)
        for: 2m
        annotations:
          summary: "No worker admits new requests; a gateway's /health names the cause"
      - alert: WeightcastEnginesFail
        expr: max by (model) (weightcast_origin_fleet_failing_workers) > 0
        for: 1m
        annotations:
          summary: "{{ $value }} workers cannot load a version or hang; `weightcast status` has the errors"
      - alert: WeightcastUpdatesFail
        expr: max by (model) (weightcast_origin_fleet_failing_hosts) > 0
        for: 1m
        annotations:
          summary: "{{ $value }} agents cannot update; `weightcast status` has the errors"
      - alert: WeightcastLinksFail
        expr: max by (model) (weightcast_origin_fleet_link_error_hosts) > 0
        for: 1m
        annotations:
          summary: "{{ $value }} agents cannot exchange chunks with other hosts; `weightcast status` has the errors"
      - alert: WeightcastPublishWaits
        expr: max by (model) (weightcast_origin_publish_waiting) == 1 # It ends within one lease period.
        annotations:
          summary: "A publish waits for a lease; `weightcast status` names the host"
      - alert: WeightcastRequestsAbort
        expr: |
          sum by (outcome) (rate(weightcast_gateway_requests_total{
            outcome=~"version_.*|(pin|client)_timeout|.*_lost|not_resumable|memory_limit_exceeded|internal_error|generation_failed"}[5m]))
          / scalar(sum(rate(weightcast_gateway_requests_total[5m]))) > 0.001
        annotations:
          summary: "Over 0.1% of requests end with {{ $labels.outcome }}"
      - alert: WeightcastCorruptChunks
        expr: increase(weightcast_agent_rejected_chunks_total[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} received corrupt chunks; check memory and network"
