# An example for one deployment. Each target is a node's metrics_listen; the rules rely on the job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # The registry's nodes.
  - job_name: frostproof-gateway
    static_configs:
      - targets: [gateway-0.example:9100, gateway-1.example:9100, gateway-2.example:9100]
  - job_name: frostproof-coordinator
    static_configs:
      - targets: [coordinator-0.example:9100, coordinator-1.example:9100]
  # A signing organization keeps only this job.
  - job_name: frostproof-signer
    static_configs:
      - targets: [signer.example:9100]
