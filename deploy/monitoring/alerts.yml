# What to do about each is in the runbook of docs/operations.md.
groups:
  - name: gavel
    rules:
      - alert: GavelNodeDown
        expr: up{job=~"gavel.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: GavelNodeRestarts
        expr: changes(gavel_start_time_seconds[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting."

      - alert: GavelLedgerNotReady
        expr: gavel_ledger_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready. gavel status says what it waits for."

      - alert: GavelShardHasNoOwner
        expr: sum by (shard) (gavel_shard_owner) == 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has no owner.

      - alert: GavelOwnersFlap
        expr: max by (shard) (changes(gavel_shard_token[10m])) > 6
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} keeps changing its owner.

      - alert: GavelReplicaMissing
        expr: max by (shard) (gavel_shard_members_missing) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} has a silent or unproven replica.

      - alert: GavelReplicaFallsBehind
        expr: max by (shard) (gavel_shard_lag_entries) > 1000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A replica of shard {{ $labels.shard }} is not catching up.

      - alert: GavelClosesAreStuck
        expr: max by (shard) (gavel_shard_close_overdue_ms) > 10000
        labels: {severity: critical}
        annotations:
          summary: A lot in shard {{ $labels.shard }} is over 10 s past its end.

      - alert: GavelClosesWereLate
        expr: sum by (shard) (increase(gavel_shard_late_closes_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} closed lots over 1 s late.

      - alert: GavelGatewayIsSick
        expr: count by (gateway) (gavel_shard_sick_gateway)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.gateway }} holds up closes, or has lost its leases."

      - alert: GavelClocksDisagree
        expr: max by (shard) (gavel_shard_clocks_disagree) == 1
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} closes no lot until the clocks agree.

      - alert: GavelRequestsAreRefused
        expr: sum by (code) (rate(gavel_gateway_refusals_total{code=~"no_quorum|outcome_unknown|overloaded|keys_unavailable"}[2m])) > 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: Gateways keep answering {{ $labels.code }}.

      - alert: GavelGatewayTurnsBidsAway
        expr: increase(gavel_gateway_turned_away_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had no time for some bids. Add gateways."

      - alert: GavelGatewayIsNearlyFull
        expr: gavel_gateway_connections / gavel_gateway_max_connections > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has few places left. Add gateways."

      - alert: GavelBroadcasterIsUnfit
        expr: avg_over_time(gavel_gateway_fit[5m]) < 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} stalls or lags, so it is given no pages."

      - alert: GavelBroadcasterIsOverfull
        expr: gavel_gateway_surplus > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot pass on the pages beyond its share."

      - alert: GavelSettlementsWait
        expr: max by (shard) (gavel_shard_unsettled_lots) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} has closes that are not booked.

      - alert: GavelBookingsAreLost
        expr: max(gavel_shard_books_lost) == 1
        labels: {severity: critical}
        annotations:
          summary: The receiver lacks bookings that it confirmed.

      - alert: GavelArchiveFails
        expr: max by (shard) (gavel_shard_archive_failing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} cannot archive, so its settlements wait.

      - alert: GavelArchiveLags
        expr: max by (shard) (gavel_shard_archive_lag_ms) > 2000
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The archive of shard {{ $labels.shard }} is over 2 s behind.

      - alert: GavelArchiveCannotRestore
        expr: max by (shard) (gavel_shard_archive_restorable) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The archive could not restore shard {{ $labels.shard }}.

      - alert: GavelDiskIsNearlyFull
        expr: gavel_ledger_disk_free_bytes / gavel_ledger_disk_size_bytes < 0.15
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} will stop when its disk is full."

      - alert: GavelDiskIsSlow
        expr: histogram_quantile(0.99, rate(gavel_ledger_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms for one sync in 100."

      - alert: GavelHeapIsNearlyFull
        expr: gavel_heap_used_bytes / gavel_heap_max_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will stop when its heap is full."

      - alert: GavelNodeIsUnprepared
        expr: gavel_prepared == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs at half speed. Run gavel prepare, and restart it."
