#!/usr/bin/env bash
# Trigger: a stream's reader fails at each restart, here on a column that was added directly on the old shard. Its slot retains WAL.
# Expected: retained_wal_bytes is positive or null while the slot has over 1 MB of unconfirmed WAL. Actual: it is 0 while no reader runs.
# WITHOUT_TRIGGER=1 adds no column.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --shards 1 <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
start_move --shards=1 --no-default-lookups
source_dsn=$(get_primary_dsns current) target_dsn=$(get_primary_dsns target)
if has_trigger; then dsn=$source_dsn try_sql "ALTER TABLE orders ADD COLUMN note text" || accept_refusal; fi
run_sql "INSERT INTO orders SELECT 1, 0"
dsn=$source_dsn run_sql "SELECT pg_logical_emit_message(true, 'test', repeat('x', 2000000))"
check_retention() { # returns 0 when the new shard has the row
    local stream
    stream=$(get_move_status '.sources[] | select(.direction == "forward") | "\(.retained_wal_bytes) in state \(.state)"')
    dsn=$source_dsn run_sql "SELECT max(pg_current_wal_lsn() - confirmed_flush_lsn) FROM pg_replication_slots WHERE slot_type = 'logical'"
    [[ $stream == '0 in state starting' ]] && ((result > 1000000)) && report_fault "retained_wal_bytes of at least $result" "$stream"
    dsn=$target_dsn is_sql_true "SELECT count(*) = 1 FROM orders"
}
wait_until 20 check_retention || true
