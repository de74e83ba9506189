#!/usr/bin/env bash
# A table with a deferrable unique constraint is empty when the move starts. A client then copies 30,000 rows of one tenant into it.
# Expected: the stream applies them within seconds. Actual: the conflict check of each row reads all rows of the tenant by the primary key.
# WITHOUT_TRIGGER=1 makes the constraint immediate.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
constraint_mode=DEFERRABLE
[[ ${WITHOUT_TRIGGER:-} ]] && constraint_mode=''
start_cluster --shards 1 <<<"CREATE TABLE items (customer_id bigint, tenant_id bigint, id bigint, position bigint, note text,
    PRIMARY KEY (customer_id, tenant_id, id), UNIQUE (customer_id, tenant_id, position) $constraint_mode)"
start_move --shards 1
seq 30000 | sed 's/.*/1,1,&,&,note/' >"$work_directory/rows.csv"
run_sql "\\copy items FROM $work_directory/rows.csv CSV"
dsn=$(get_primary_dsns target) wait_until 15 is_sql_true "SELECT count(*) = 30000 FROM items" ||
    report_fault "the rows on the new shard within 15 s" "a lag of $(get_move_status .max_lag_seconds) s"
