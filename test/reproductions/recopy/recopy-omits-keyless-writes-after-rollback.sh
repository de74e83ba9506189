#!/usr/bin/env bash
# An old shard begins a new copy and waits for an open transaction. Meanwhile a rollback returns its ranges,
# and a client inserts 20 rows into a table without a primary key.
# Expected: the new layout gets them, and `reshard cutover` finishes. Actual: they are in neither the copy nor the stream.
# WITHOUT_TRIGGER=1 gives the table a primary key.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE events (customer_id bigint, tenant_id bigint ${WITHOUT_TRIGGER:+, PRIMARY KEY (customer_id, tenant_id)})"
start_move
assert_pgrekey reshard cutover --percent 50
old_dsn=$(get_primary_dsns current)
for client in first second third; do open_client "$client" "$old_dsn"; done
is_slot_waiting_for() { # TRANSACTION_ID
    dsn=$old_dsn is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND transactionid = '$1'"
}
# The creation of a slot waits for two successive sets of transactions, and the copy for a third.
query_client first "BEGIN; SELECT xid(pg_current_xact_id())"
transaction_id=$result
"$PGREKEY" reshard resync --source shard1_000 &>"$work_directory/resync.log" &
wait_until 20 is_slot_waiting_for "$transaction_id" || fail_setup "no slot waits for the first transaction"
query_client second "BEGIN; SELECT xid(pg_current_xact_id())"
transaction_id=$result
query_client first COMMIT
wait_until 20 is_slot_waiting_for "$transaction_id" || fail_setup "no slot waits for the second transaction"
query_client third "BEGIN; SELECT xid(pg_current_xact_id())"
query_client second COMMIT
sleep 0.5
timeout_seconds=8 run_pgrekey reshard rollback
run_sql "INSERT INTO events VALUES $(seq -s , -f '(1, %g)' 20)"
query_client third COMMIT
assert_pgrekey reshard cutover
assert_sql "row count" 20 "SELECT count(*) FROM events"
