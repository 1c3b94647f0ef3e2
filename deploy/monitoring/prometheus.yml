global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

# No worker is scraped: the leader speaks for them.
scrape_configs:
  - job_name: tutti
    static_configs:
      - targets: ["coordinator-0:7700", "coordinator-1:7700", "coordinator-2:7700"]
    # A copy of api-ca.pem from the credentials. Take both lines out if the coordinators run without `api-tls`.
    scheme: https
    tls_config: { ca_file: /etc/prometheus/tutti-api-ca.pem }
    # With any queue other than `default`, a token made with `--role read --all-queues`:
    # authorization: { credentials_file: /etc/prometheus/tutti.token }

  # The service tutti-backup. Keep this name, which the alerts look for. Take the job out if you run no such service.
  - job_name: ledger-backup
    static_configs:
      - targets: ["coordinator-0:7703"]

  # If you run settlers. Keep this name: the alerts take a job whose name starts with `tutti` for coordinators.
  # - job_name: settler
  #   static_configs:
  #     - targets: ["settler-0:7790"]
