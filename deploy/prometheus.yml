# Run it from this folder with: prometheus --config.file prometheus.yml
# Make the list of targets with: shardroot members --prometheus > targets.json
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: shardroot
    file_sd_configs:
      - files: [targets.json]
