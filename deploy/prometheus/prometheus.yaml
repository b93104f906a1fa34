# Scrapes every port of the Kubernetes example's pods. ca.pem is from `weightcast certificates`.
# Elsewhere, replace the discovery with `static_configs` of the advertised addresses, and remove
# `server_name` and `relabel_configs`.
global:
  scrape_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: weightcast
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: weightcast-metrics} # Pods are dialed by IP address.
    kubernetes_sd_configs: [{role: pod}]
    relabel_configs:
      - action: keep
        source_labels:
          - __meta_kubernetes_pod_label_app
          - __meta_kubernetes_pod_annotation_prometheus_io_scrape
          - __meta_kubernetes_pod_container_port_number
        regex: weightcast;true;\d+
      - {source_labels: [__meta_kubernetes_pod_name], target_label: pod}
