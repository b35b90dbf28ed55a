global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The alert rules and the dashboard select this job name.
  - job_name: sigedge
    file_sd_configs:
      # The admin addresses of all nodes but etcd: [{"targets": ["HOST:PORT", ...]}]
      - files: [targets.json]
