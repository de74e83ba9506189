# Adjust the thresholds of latency and WAL to your cluster. Test with `promtool test rules alerts_test.yml`.
groups:
  - name: pgrekey
    rules:
      - alert: PgrekeyProcessDown
        expr: up{job=~"pgrekey.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. See `pgrekey cluster status`, and restart it."
      - alert: PgrekeyProcessNotReady
        expr: pgrekey_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} is not ready. Its /readyz has the reason."
      - alert: PgrekeyNoLeader
        expr: count by (job) (up{job=~"pgrekey.*"}) unless on (job) pgrekey_controller_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so no failover and no move can proceed. Restore a majority of the controllers."
      - alert: PgrekeyShardWithoutPrimary
        expr: min by (job, shard) (pgrekey_shard_has_primary) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} has no primary. See `pgrekey cluster status`, and restore its replicas."
      - alert: PgrekeyRestoredShardNotRepaired
        expr: max by (job, shard) (pgrekey_shard_repairing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.shard }} can have lost commits and does not serve yet. `pgrekey cluster status` names what its repair waits for."
      - alert: PgrekeyPartialTransactions
        expr: max by (job, shard) (pgrekey_shard_inconsistent) == 1
        labels: {severity: critical}
        annotations:
          summary: "The restore of {{ $labels.shard }} has left partial transactions. `pgrekey cluster status` lists them."
      - alert: PgrekeyArchiveGap
        expr: max by (job, shard) (pgrekey_shard_archive_gap) == 1
        labels: {severity: critical}
        annotations:
          summary: "The WAL archive of {{ $labels.shard }} can have a gap. Take a base backup of its primary."
      - alert: PgrekeyDiskNearReserve
        expr: pgrekey_disk_free_bytes < 2 * pgrekey_disk_reserve_bytes
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The free space of {{ $labels.instance }} is under twice the reserve at which every backfill stops. Free some."
      - alert: PgrekeyStaleMap
        expr: pgrekey_map_epoch < on (job) group_left max by (job) (pgrekey_map_epoch offset 1m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an old map. Check its connection to the controllers."
      - alert: PgrekeyRouterErrors
        expr: >-
          sum by (job) (rate(pgrekey_router_errors_total{sqlstate=~"08007|40001|53300"}[5m]))
          > 0.01 * sum by (job) (rate(pgrekey_router_request_duration_seconds_count[5m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the requests fail with SQLSTATE 08007, 40001 or 53300. See `pgrekey cluster status` and the routers' logs."
      - alert: PgrekeyRouterLatency
        expr: histogram_quantile(0.99, sum by (job, kind, le) (rate(pgrekey_router_request_duration_seconds_bucket{kind!="other"}[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.kind }} p99 is over 100 ms. During a move, try `pgrekey reshard throttle` or `pause`."
      - alert: PgrekeyRouterNearClientLimit
        expr: pgrekey_router_clients > 0.9 * pgrekey_router_max_clients
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 90% of the clients that it accepts. Add a router."
      - alert: PgrekeyMoveBlocked
        expr: max by (job) (pgrekey_move_blocked) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The move is blocked. `pgrekey reshard status` has the reason and the next step."
      - alert: PgrekeyCommandFailed
        expr: max by (job) (pgrekey_move_command_failed) == 1
        labels: {severity: warning}
        annotations:
          summary: "The last command of the move failed. `pgrekey reshard status` has the error."
      - alert: PgrekeyVerificationMismatch
        expr: max by (job) (pgrekey_move_verification_mismatch) == 1
        labels: {severity: critical}
        annotations:
          summary: "The layouts differ. `pgrekey reshard status` names the rows, and `pgrekey reshard resync` copies them again."
      - alert: PgrekeyLongWritePause
        expr: >-
          max by (job) (pgrekey_move_max_write_pause_seconds) > 2
          and max by (job) (pgrekey_move_max_write_pause_seconds) > max by (job) (min_over_time(pgrekey_move_max_write_pause_seconds[30m]))
        labels: {severity: warning}
        annotations:
          summary: "A cut took over 2 s. The leading controller's log has the time of each step."
      - alert: PgrekeyStreamDiverging
        expr: count by (job, direction) (pgrekey_stream_diverging == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A {{ $labels.direction }} stream cannot catch up. `pgrekey reshard status` has the reason."
      - alert: PgrekeyReverseLag
        expr: max by (job) (pgrekey_stream_lag_seconds{direction="reverse"}) > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A reverse stream lags by over 10 s, so a rollback would wait. See `pgrekey reshard status`."
      - alert: PgrekeyRetainedWAL
        expr: max by (job, shard) (pgrekey_stream_retained_wal_bytes) > 10e9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.shard }} retains over 10 GB of WAL for its stream. See `pgrekey reshard status`."
