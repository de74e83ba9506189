# Scrapes one cluster. The alert rules and the dashboard select it by a job name that starts with pgrekey.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: pgrekey
    static_configs:
      # The monitoring address of every controller, agent and router.
      - targets: ["10.0.0.1:7404", "10.0.0.2:7404", "10.0.0.3:7404"]
