groups:
  - name: weightcast
    rules:
      - alert: WeightcastOriginNotReady
        expr: weightcast_origin_active == 0 or weightcast_origin_archive_missing_versions > 0
        for: 10m
        annotations:
          summary: "{{ $labels.instance }} counts as failed; its /health names the cause"
      - alert: WeightcastOriginUnreachable
        expr: max(weightcast_agent_connected_origins) < 3 # The length of WEIGHTCAST_ORIGINS.
        for: 1m
        annotations:
          summary: "No agent reaches every origin; run `weightcast status`"
      - alert: WeightcastHostsLag
        expr: max(weightcast_origin_fleet_max_lag_versions) > 1
        for: 1m
        annotations:
          summary: "The slowest host is {{ $value }} versions behind"
      - alert: WeightcastHostsRefuse
        expr: max by (code) (weightcast_origin_fleet_refusing_hosts) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} hosts refuse new requests with {{ $labels.code }}"
      - alert: WeightcastRequestsAbort
        expr: |
          sum by (outcome) (rate(weightcast_gateway_requests_total{
            outcome=~"version_.*|pin_timeout|worker_lost|internal_error"}[5m]))
          / scalar(sum(rate(weightcast_gateway_requests_total[5m]))) > 0.001
        annotations:
          summary: "Over 0.1% of requests end with {{ $labels.outcome }}"
      - alert: WeightcastCorruptChunks
        expr: increase(weightcast_agent_rejected_chunks_total[1h]) > 0
        annotations:
          summary: "{{ $labels.instance }} received corrupt chunks; check memory and network"
