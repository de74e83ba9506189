#!/usr/bin/env bash
# Trigger: after the cutover, the old shard is restored without a migration, so it stays closed. The operator repeats
# the migration, and runs `rollback` before `cluster acknowledge`.
# Expected: the rollback waits with the remedy while the new shard serves, and finishes after the repair.
# Actual: it gives the ranges to the closed shard, and no statement succeeds.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result and archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
shard=shard1_000 migration="CREATE VIEW tenants AS SELECT tenant_id FROM invoices"
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices VALUES (1, 1)"
run_move --shards 1
take_base_backup $shard
run_sql "$migration" "SELECT current_user"; owner=$result
restore_without_later_wal $shard
wait_until 20 has_lost_migration $shard || fail_setup "the shard is not closed: $(get_cluster_status '.health.shards')"
dsn=$(get_shard_dsn $shard) run_sql "SET ROLE $owner" "$migration"

"$PGREKEY" reshard rollback &>"$work_directory/rollback.log" &
rollback_pid=$!
is_rollback_waiting() { try_pgrekey reshard status || true; [[ $result == *"$shard can have lost commits, and gets no range"* ]]; }
is_rollback_decided() { is_rollback_waiting || has_exited $rollback_pid; }
wait_until 30 is_rollback_decided || true
timeout_seconds=5 assert_sql "the row count during the rollback" 2 "INSERT INTO invoices VALUES (2, 2)" "SELECT count(*) FROM invoices"
is_rollback_waiting || report_fault "the closed shard in the status" "$result"

assert_pgrekey cluster acknowledge --shard $shard
wait_until 40 has_exited $rollback_pid && wait $rollback_pid || report_fault "the rollback to finish" "$(tail -n 3 "$work_directory/rollback.log")"
assert_sql "the row count after the rollback" 2 "SELECT count(*) FROM invoices"
