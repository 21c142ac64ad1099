# A Prometheus configuration for the cluster of docs/operating/deploy.md. The alerts find zonedb's servers by these job names.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: zonedb-node # --http
    static_configs:
      - targets: ["10.0.0.1:17500", "10.0.0.2:17500", "10.0.0.3:17500"]
  - job_name: zonedb-gateway # --metrics
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]
  - job_name: zonedb-edge # --metrics
    static_configs:
      - targets: ["10.0.1.1:7421", "10.0.1.2:7421"]
  - job_name: zonedb-backup # --metrics
    static_configs:
      - targets: ["10.0.0.9:9400"]
