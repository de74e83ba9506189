#!/usr/bin/env bash
# An abort has met a duplicate, and is verifying. A client deletes every row of the key that it sees.
# Expected: the key has no row, and each row is either deleted or in pgrekey.parked_duplicate. Actual: the saved row is served too.
# WITHOUT_TRIGGER=1 deletes the row after the abort.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, id bigint, tenant_id bigint NOT NULL, PRIMARY KEY (customer_id, id))"
seq -f '0,%.0f,7' 100 20000 >"$work_directory/rows.csv"
run_sql "\\copy invoices FROM $work_directory/rows.csv CSV"
run_move --shards 2 --assume-unique invoices_pkey
run_sql "INSERT INTO invoices VALUES $(for id in {1..20}; do printf '(0, %d, %d),' "$id" "$id"; done) (0, 0, 1)"
for new_dsn in $(get_primary_dsns target); do
    dsn=$new_dsn run_sql "SELECT min(tenant_id) FROM invoices"
    run_sql "INSERT INTO invoices VALUES (1, 1, $result)"
done
run_pgrekey reshard throttle --max-rate 10kB
"$PGREKEY" reshard abort &>/dev/null &
abort_pid=$!
wait_until 30 is_move_status '.verification_total_bytes > 0' || fail_setup "the abort does not verify"
finish_abort() { run_pgrekey reshard throttle --reset; wait "$abort_pid" || true; }
[[ ${WITHOUT_TRIGGER:-} ]] && finish_abort
run_sql "DELETE FROM invoices WHERE customer_id = 1 AND id = 1 RETURNING 1"
deleted_count=$(wc -w <<<"$result")
((deleted_count > 0)) || report_fault "a deleted row" "no row"
sleep 2
[[ ${WITHOUT_TRIGGER:-} ]] || finish_abort
assert_equal "phase" aborted "$(get_move_status .phase)"
assert_sql "row count of the deleted key" 0 "SELECT count(*) FROM invoices WHERE customer_id = 1 AND id = 1"
assert_equal "count of deleted and saved rows" 2 "$((deleted_count + $(get_move_status '.duplicate_row_count // 0')))"
