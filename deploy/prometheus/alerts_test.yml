# In every test the cluster is healthy for 9 minutes, and then has the problem.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="pgrekey", instance="a"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: PgrekeyProcessDown, eval_time: 9m}
      - alertname: PgrekeyProcessDown
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, instance: a}
            exp_annotations: {summary: "a does not answer. See `pgrekey cluster status`, and restart it."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_ready{job="pgrekey", instance="a", role="agent"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: PgrekeyProcessNotReady, eval_time: 9m}
      - alertname: PgrekeyProcessNotReady
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, instance: a, role: agent}
            exp_annotations: {summary: "The agent at a is not ready. Its /readyz has the reason."}
  - interval: 1m
    input_series:
      - {series: 'up{job="pgrekey", instance="a"}', values: 1x30}
      - {series: 'pgrekey_controller_leader{job="pgrekey", instance="a"}', values: 1x9 stale}
    alert_rule_test:
      - {alertname: PgrekeyNoLeader, eval_time: 9m}
      - alertname: PgrekeyNoLeader
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: critical}
            exp_annotations: {summary: "No controller leads, so no failover and no move can proceed. Restore a majority of the controllers."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_shard_has_primary{job="pgrekey", instance="a", shard="shard1_000"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: PgrekeyShardWithoutPrimary, eval_time: 9m}
      - alertname: PgrekeyShardWithoutPrimary
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: critical, shard: shard1_000}
            exp_annotations: {summary: "shard1_000 has no primary. See `pgrekey cluster status`, and restore its replicas."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_disk_free_bytes{job="pgrekey", instance="a"}', values: 3e9x9 1.5e9x20}
      - {series: 'pgrekey_disk_reserve_bytes{job="pgrekey", instance="a"}', values: 1e9x30}
    alert_rule_test:
      - {alertname: PgrekeyDiskNearReserve, eval_time: 9m}
      - alertname: PgrekeyDiskNearReserve
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, instance: a}
            exp_annotations: {summary: "The free space of a is under twice the reserve at which every backfill stops. Free some."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_map_epoch{job="pgrekey", instance="a"}', values: 1+1x9 10x20}
      - {series: 'pgrekey_map_epoch{job="pgrekey", instance="b"}', values: 2+1x30}
    alert_rule_test:
      - {alertname: PgrekeyStaleMap, eval_time: 9m}
      - alertname: PgrekeyStaleMap
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, instance: a}
            exp_annotations: {summary: "a has an old map. Check its connection to the controllers."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_router_errors_total{job="pgrekey", sqlstate="40001"}', values: 0+1x9 9+50x20}
      - {series: 'pgrekey_router_errors_total{job="pgrekey", sqlstate="other"}', values: 0+500x30}
      - {series: 'pgrekey_router_request_duration_seconds_count{job="pgrekey"}', values: 0+1000x30}
    alert_rule_test:
      - {alertname: PgrekeyRouterErrors, eval_time: 9m}
      - alertname: PgrekeyRouterErrors
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: critical}
            exp_annotations: {summary: "Over 1% of the requests fail with SQLSTATE 08007, 40001 or 53300. See `pgrekey cluster status` and the routers' logs."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_router_request_duration_seconds_bucket{job="pgrekey", kind="write", le="0.1"}', values: 0+1000x9 9000+900x20}
      - {series: 'pgrekey_router_request_duration_seconds_bucket{job="pgrekey", kind="write", le="0.2"}', values: 0+1000x30}
      - {series: 'pgrekey_router_request_duration_seconds_bucket{job="pgrekey", kind="write", le="+Inf"}', values: 0+1000x30}
    alert_rule_test:
      - {alertname: PgrekeyRouterLatency, eval_time: 9m}
      - alertname: PgrekeyRouterLatency
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, kind: write}
            exp_annotations: {summary: "The write p99 is over 100 ms. During a move, try `pgrekey reshard throttle` or `pause`."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_router_clients{job="pgrekey", instance="a"}', values: 8000x9 9500x20}
      - {series: 'pgrekey_router_max_clients{job="pgrekey", instance="a"}', values: 10000x30}
    alert_rule_test:
      - {alertname: PgrekeyRouterNearClientLimit, eval_time: 9m}
      - alertname: PgrekeyRouterNearClientLimit
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, instance: a}
            exp_annotations: {summary: "a has over 90% of the clients that it accepts. Add a router."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_move_blocked{job="pgrekey", instance="a"}', values: 0x9 1x9 stale}
      - {series: 'pgrekey_move_blocked{job="pgrekey", instance="b"}', values: _x19 1x10}
    alert_rule_test:
      - {alertname: PgrekeyMoveBlocked, eval_time: 9m}
      - alertname: PgrekeyMoveBlocked
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning}
            exp_annotations: {summary: "The move is blocked. `pgrekey reshard status` has the reason and the next step."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_move_command_failed{job="pgrekey", instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: PgrekeyCommandFailed, eval_time: 9m}
      - alertname: PgrekeyCommandFailed
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning}
            exp_annotations: {summary: "The last command of the move failed. `pgrekey reshard status` has the error."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_move_verification_mismatch{job="pgrekey", instance="a"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: PgrekeyVerificationMismatch, eval_time: 9m}
      - alertname: PgrekeyVerificationMismatch
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: critical}
            exp_annotations: {summary: "The layouts differ. `pgrekey reshard status` names the rows, and `pgrekey reshard resync` copies them again."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_move_max_write_pause_seconds{job="pgrekey", instance="a"}', values: 0.5x9 2.5x60}
    alert_rule_test:
      - {alertname: PgrekeyLongWritePause, eval_time: 9m}
      - alertname: PgrekeyLongWritePause
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning}
            exp_annotations: {summary: "A cut took over 2 s. The leading controller's log has the time of each step."}
      - {alertname: PgrekeyLongWritePause, eval_time: 50m}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_stream_diverging{job="pgrekey", shard="shard1_000", direction="forward"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: PgrekeyStreamDiverging, eval_time: 9m}
      - alertname: PgrekeyStreamDiverging
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, direction: forward}
            exp_annotations: {summary: "A forward stream cannot catch up. `pgrekey reshard status` has the reason."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_stream_lag_seconds{job="pgrekey", shard="shard2_000", direction="reverse"}', values: 0.1x9 30x20}
      - {series: 'pgrekey_stream_lag_seconds{job="pgrekey", shard="shard1_000", direction="forward"}', values: 30x30}
    alert_rule_test:
      - {alertname: PgrekeyReverseLag, eval_time: 9m}
      - alertname: PgrekeyReverseLag
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: critical}
            exp_annotations: {summary: "A reverse stream lags by over 10 s, so a rollback would wait. See `pgrekey reshard status`."}
  - interval: 1m
    input_series:
      - {series: 'pgrekey_stream_retained_wal_bytes{job="pgrekey", shard="shard1_000", direction="forward"}', values: 1e6x9 20e9x20}
    alert_rule_test:
      - {alertname: PgrekeyRetainedWAL, eval_time: 9m}
      - alertname: PgrekeyRetainedWAL
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: pgrekey, severity: warning, shard: shard1_000}
            exp_annotations: {summary: "shard1_000 retains over 10 GB of WAL for its stream. See `pgrekey reshard status`."}
