# The alert rules and the dashboard expect the job name `bexley`, and one chain per Prometheus.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: bexley
    # For nodes on other machines: a copy of their metrics_token_file.
    # authorization:
    #   credentials_file: metrics.key
    static_configs:
      # The metrics_address of each node.
      - targets: ["127.0.0.1:7002"]
