# The rules expect one cluster, in jobs whose names begin with "gavel".
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: gavel-ledgers
    scheme: https
    tls_config: {ca_file: gavel-ca.pem}
    authorization: {credentials_file: gavel-metrics-token}
    static_configs:
      - targets: ["ledger-1.internal:8181", "ledger-2.internal:8181", "ledger-3.internal:8181"]

  - job_name: gavel-gateways
    scheme: https
    # The name in --tls-cert. Without that option, use the ledgers' setting.
    tls_config: {server_name: bid.example.com}
    authorization: {credentials_file: gavel-metrics-token}
    static_configs:
      - targets: ["gateway-1.internal:8080", "gateway-2.internal:8080"]

  - job_name: gavel-broadcasters
    scheme: https
    authorization: {credentials_file: gavel-metrics-token}
    static_configs:
      # If there are any, such as "broadcaster-1.bid.example.com:8443".
      - targets: []
