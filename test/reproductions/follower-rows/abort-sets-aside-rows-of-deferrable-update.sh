#!/usr/bin/env bash
# No flag and no fault: after the cutover, one UPDATE reverses 60,000 positions under a deferrable unique constraint,
# and the operator then runs `reshard abort`.
# Expected: the abort succeeds with every row. Actual: it takes the rows that are waiting to be unparked for duplicates.
# WITHOUT_TRIGGER=1 starts the abort when the stream has caught up.
. "$(dirname "$0")/../lib.sh"
row_count=${ROW_COUNT:-60000}
start_cluster --shards 1 <<<"CREATE TABLE items (customer_id bigint, tenant_id bigint, id bigint, position bigint, note text,
    PRIMARY KEY (customer_id, tenant_id, id), UNIQUE (customer_id, tenant_id, position) DEFERRABLE)"
seq "$row_count" | sed "s/.*/1,1,&,&,$(printf '%0300d' 0)/" >"$work_directory/rows.csv"
run_sql "\\copy items FROM $work_directory/rows.csv CSV"
run_on_layout current "ANALYZE items"
run_move --shards 1
old_dsn=$(get_primary_dsns current)
wait_for_old_shard() { # CONDITION
    dsn=$old_dsn wait_until 90 is_sql_true "SELECT count(*) = $row_count FROM items WHERE $1" || fail_setup "the old shard lags"
}
run_sql "UPDATE items SET position = $row_count + 1 - position WHERE tenant_id = 1"
[[ ${WITHOUT_TRIGGER:-} ]] && wait_for_old_shard "position <> id"
abort_result=success
timeout_seconds=90 try_pgrekey reshard abort || abort_result=$result
run_sql "SELECT count(*) FROM items"
assert_equal "row count and result of the abort" "$row_count success" "$result $abort_result"
