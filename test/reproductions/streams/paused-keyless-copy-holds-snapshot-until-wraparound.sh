#!/usr/bin/env bash
# Trigger: the copy of a table without a primary key is paused, and the primary runs more transactions than vacuum_failsafe_age.
# Expected: the snapshot is released, the status says so, and the copy finishes after `resume`. Actual: the snapshot has no limit.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --postgres-setting autovacuum_freeze_max_age=100000 --postgres-setting vacuum_failsafe_age=100000 <<'SQL'
CREATE TABLE events (customer_id bigint, tenant_id bigint, detail text);
INSERT INTO events SELECT n, n, repeat('x', 1000) FROM generate_series(1, 10000) n;
SQL
run_pgrekey reshard throttle --min-rate 200kB --max-rate 200kB
run_pgrekey reshard start --key tenant_id --shards 1
wait_until 40 is_move_status '.sources[0].read_bytes > 0' || fail_setup "the copy did not begin within 40 s"
run_pgrekey reshard pause
run_on_layout current "SET synchronous_commit = off" "DO 'BEGIN FOR n IN 1..110000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'"
wait_until 10 is_move_status '.blocked_reason | test("wraparound")' || report_fault "a blocked_reason" "$(get_move_status .blocked_reason)"
run_on_layout current "SELECT count(*) FROM pg_stat_activity WHERE age(backend_xmin) > 100000"
assert_equal "count of old snapshots" 0 "$result"
run_pgrekey reshard throttle --min-rate unlimited --max-rate unlimited
run_pgrekey reshard resume
assert_pgrekey reshard cutover
assert_sql "row count" 10000 "SELECT count(*) FROM events"
