rule_files: [/etc/prometheus/timeweave/alerts.yml]
scrape_configs:
  - job_name: timeweave
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/timeweave/ca.pem
    authorization:
      credentials_file: /etc/prometheus/timeweave/metrics-token
    static_configs:
      - targets: [ctl0:7400, ctl1:7400, ctl2:7400]
