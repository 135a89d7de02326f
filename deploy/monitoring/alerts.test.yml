# promtool test rules alerts.test.yml
# Each case has a sample a minute from something that must fire, and from something that must not.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="gavel-ledgers",instance="a"}', values: "0x20"}
      - {series: 'up{job="gavel-ledgers",instance="restarting"}', values: "1x19 0"}
      - {series: 'up{job="other",instance="c"}', values: "0x20"}
    alert_rule_test:
      - alertname: GavelNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, job: "gavel-ledgers", instance: "a"}
            exp_annotations: {summary: "a does not answer."}

  - interval: 1m
    input_series:
      - {series: 'gavel_start_time_seconds{instance="a"}', values: "0+60x20"}
      - {series: 'gavel_start_time_seconds{instance="b"}', values: "0x15 900x4"}
    alert_rule_test:
      - alertname: GavelNodeRestarts
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a keeps restarting."}

  - interval: 1m
    input_series:
      - {series: 'gavel_ledger_ready{instance="a"}', values: "0x20"}
      - {series: 'gavel_ledger_ready{instance="b"}', values: "1x18 0 0"}
    alert_rule_test:
      - alertname: GavelLedgerNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a is not ready. gavel status says what it waits for."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_owner{shard="1",instance="a"}', values: "1x15 stale"}
      - {series: 'gavel_shard_owner{shard="1",instance="b"}', values: "0x20"}
      - {series: 'gavel_shard_owner{shard="2",instance="a"}', values: "1x15 stale"}
      - {series: 'gavel_shard_owner{shard="2",instance="b"}', values: "0x15 1x4"}
    alert_rule_test:
      - alertname: GavelShardHasNoOwner
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "Shard 1 has no owner."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_token{shard="1"}', values: "1+1x20"}
      - {series: 'gavel_shard_token{shard="2"}', values: "1x16 2 3 4 5"}
    alert_rule_test:
      - alertname: GavelOwnersFlap
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: "1"}
            exp_annotations: {summary: "Shard 1 keeps changing its owner."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_members_missing{shard="1",instance="a"}', values: "1x17 stale"}
      - {series: 'gavel_shard_members_missing{shard="1",instance="next-owner"}', values: "_x18 1x2"}
      - {series: 'gavel_shard_members_missing{shard="2"}', values: "0x17 1x2"}
    alert_rule_test:
      - alertname: GavelReplicaMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: "1"}
            exp_annotations: {summary: "Shard 1 has a silent or unproven replica."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_lag_entries{shard="1"}', values: "0+500x20"}
      - {series: 'gavel_shard_lag_entries{shard="2"}', values: "20x20"}
    alert_rule_test:
      - alertname: GavelReplicaFallsBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: "1"}
            exp_annotations: {summary: "A replica of shard 1 is not catching up."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_close_overdue_ms{shard="1"}', values: "0x19 30000"}
      - {series: 'gavel_shard_close_overdue_ms{shard="2"}', values: "0x19 300"}
    alert_rule_test:
      - alertname: GavelClosesAreStuck
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "A lot in shard 1 is over 10 s past its end."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_late_closes_total{shard="1"}', values: "0x18 1 1"}
      - {series: 'gavel_shard_late_closes_total{shard="2"}', values: "3x18 0 0"}
    alert_rule_test:
      - alertname: GavelClosesWereLate
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: "1"}
            exp_annotations: {summary: "Shard 1 closed lots over 1 s late."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_sick_gateway{shard="1",gateway="g"}', values: "1x20"}
      - {series: 'gavel_shard_sick_gateway{shard="2",gateway="g"}', values: "1x20"}
      - {series: 'gavel_shard_sick_gateway{shard="1",gateway="mended"}', values: "1x18 stale"}
    alert_rule_test:
      - alertname: GavelGatewayIsSick
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, gateway: "g"}
            exp_annotations: {summary: "g holds up closes, or has lost its leases."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_clocks_disagree{shard="1"}', values: "1x20"}
      - {series: 'gavel_shard_clocks_disagree{shard="2"}', values: "0x20"}
    alert_rule_test:
      - alertname: GavelClocksDisagree
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "Shard 1 closes no lot until the clocks agree."}

  - interval: 1m
    input_series:
      - {series: 'gavel_gateway_refusals_total{code="no_quorum"}', values: "0+600x20"}
      - {series: 'gavel_gateway_refusals_total{code="outcome_unknown"}', values: "0x18 900 900"}
      - {series: 'gavel_gateway_refusals_total{code="unauthorized"}', values: "0+600x20"}
    alert_rule_test:
      - alertname: GavelRequestsAreRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, code: "no_quorum"}
            exp_annotations: {summary: "Gateways keep answering no_quorum."}

  - interval: 1m
    input_series:
      - {series: 'gavel_gateway_turned_away_total{instance="a"}', values: "0x19 40"}
      - {series: 'gavel_gateway_turned_away_total{instance="b"}', values: "40x20"}
    alert_rule_test:
      - alertname: GavelGatewayTurnsBidsAway
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a had no time for some bids. Add gateways."}

  - interval: 1m
    input_series:
      - {series: 'gavel_gateway_connections{instance="a"}', values: "90x20"}
      - {series: 'gavel_gateway_connections{instance="b"}', values: "70x20"}
      - {series: 'gavel_gateway_max_connections{instance="a"}', values: "100x20"}
      - {series: 'gavel_gateway_max_connections{instance="b"}', values: "100x20"}
    alert_rule_test:
      - alertname: GavelGatewayIsNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a has few places left. Add gateways."}

  - interval: 1m
    input_series:
      - {series: 'gavel_gateway_fit{instance="a"}', values: "1x10 0x9"}
      - {series: 'gavel_gateway_fit{instance="b"}', values: "1x18 0 1"}
    alert_rule_test:
      - alertname: GavelBroadcasterIsUnfit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a stalls or lags, so it is given no pages."}

  - interval: 1m
    input_series:
      - {series: 'gavel_gateway_surplus{instance="a"}', values: "900x20"}
      - {series: 'gavel_gateway_surplus{instance="b"}', values: "0x18 900 900"}
    alert_rule_test:
      - alertname: GavelBroadcasterIsOverfull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a cannot pass on the pages beyond its share."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_unsettled_lots{shard="1"}', values: "3x20"}
      - {series: 'gavel_shard_unsettled_lots{shard="2"}', values: "3x16 0 3x2"}
    alert_rule_test:
      - alertname: GavelSettlementsWait
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: "1"}
            exp_annotations: {summary: "Shard 1 has closes that are not booked."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_books_lost{shard="1"}', values: "0x19 1"}
      - {series: 'gavel_shard_books_lost{shard="2"}', values: "0x20"}
    alert_rule_test:
      - alertname: GavelBookingsAreLost
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The receiver lacks bookings that it confirmed."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_archive_failing{shard="1"}', values: "1x20"}
      - {series: 'gavel_shard_archive_failing{shard="2"}', values: "0x19 1"}
    alert_rule_test:
      - alertname: GavelArchiveFails
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "Shard 1 cannot archive, so its settlements wait."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_archive_lag_ms{shard="1"}', values: "5000x20"}
      - {series: 'gavel_shard_archive_lag_ms{shard="2"}', values: "900x20"}
    alert_rule_test:
      - alertname: GavelArchiveLags
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: "1"}
            exp_annotations: {summary: "The archive of shard 1 is over 2 s behind."}

  - interval: 1m
    input_series:
      - {series: 'gavel_shard_archive_restorable{shard="1"}', values: "0x20"}
      - {series: 'gavel_shard_archive_restorable{shard="2"}', values: "0x10 1x9"}
    alert_rule_test:
      - alertname: GavelArchiveCannotRestore
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: "1"}
            exp_annotations: {summary: "The archive could not restore shard 1."}

  - interval: 1m
    input_series:
      - {series: 'gavel_ledger_disk_free_bytes{instance="a"}', values: "10x20"}
      - {series: 'gavel_ledger_disk_free_bytes{instance="b"}', values: "20x20"}
      - {series: 'gavel_ledger_disk_size_bytes{instance="a"}', values: "100x20"}
      - {series: 'gavel_ledger_disk_size_bytes{instance="b"}', values: "100x20"}
    alert_rule_test:
      - alertname: GavelDiskIsNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: "a"}
            exp_annotations: {summary: "a will stop when its disk is full."}

  - interval: 1m
    input_series:
      - {series: 'gavel_ledger_sync_seconds_bucket{instance="a",le="0.064"}', values: "0+900x20"}
      - {series: 'gavel_ledger_sync_seconds_bucket{instance="a",le="0.256"}', values: "0+1000x20"}
      - {series: 'gavel_ledger_sync_seconds_bucket{instance="a",le="+Inf"}', values: "0+1000x20"}
      - {series: 'gavel_ledger_sync_seconds_bucket{instance="b",le="0.064"}', values: "0+995x20"}
      - {series: 'gavel_ledger_sync_seconds_bucket{instance="b",le="0.256"}', values: "0+1000x20"}
      - {series: 'gavel_ledger_sync_seconds_bucket{instance="b",le="+Inf"}', values: "0+1000x20"}
    alert_rule_test:
      - alertname: GavelDiskIsSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a takes over 100 ms for one sync in 100."}

  - interval: 1m
    input_series:
      - {series: 'gavel_heap_used_bytes{instance="a"}', values: "95x20"}
      - {series: 'gavel_heap_used_bytes{instance="b"}', values: "95x17 40 95 95"}
      - {series: 'gavel_heap_max_bytes{instance="a"}', values: "100x20"}
      - {series: 'gavel_heap_max_bytes{instance="b"}', values: "100x20"}
    alert_rule_test:
      - alertname: GavelHeapIsNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a will stop when its heap is full."}

  - interval: 1m
    input_series:
      - {series: 'gavel_prepared{instance="a"}', values: "0x20"}
      - {series: 'gavel_prepared{instance="b"}', values: "1x20"}
    alert_rule_test:
      - alertname: GavelNodeIsUnprepared
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "a"}
            exp_annotations: {summary: "a runs at half speed. Run gavel prepare, and restart it."}
