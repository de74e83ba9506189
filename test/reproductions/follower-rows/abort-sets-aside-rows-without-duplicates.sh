#!/usr/bin/env bash
# After the cutover, one transaction gives all invoices of a tenant to a tenant of the other new shard. No key is ever duplicated.
# The stream of the first shard lags for a few seconds, and the operator runs `reshard abort`.
# Expected: the abort succeeds, and every count during and after it is right.
# Actual: it takes rows that are only waiting to be unparked for duplicates, and moves their range without them.
# WITHOUT_TRIGGER=1 starts the abort when the streams have caught up.
. "$(dirname "$0")/../lib.sh"
row_count=${ROW_COUNT:-30000}
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, id bigint, tenant_id bigint NOT NULL, PRIMARY KEY (customer_id, id))"
run_move --shards 2 --assume-unique invoices_pkey
run_sql "INSERT INTO invoices VALUES $(for id in {1..20}; do printf '(0, %d, %d),' "$id" "$id"; done) (0, 0, 1)"
mapfile -t new_dsns < <(get_primary_dsns target)
for index in 0 1; do dsn=${new_dsns[index]} run_sql "SELECT min(tenant_id) FROM invoices"; tenant_ids[index]=$result; done
run_sql "DELETE FROM invoices"
copy_rows() { seq -f "1,%g,$1" "$row_count" >"$work_directory/rows.csv"; echo "\\copy invoices FROM $work_directory/rows.csv CSV"; } # TENANT_ID
run_sql "$(copy_rows "${tenant_ids[0]}")"
old_dsn=$(get_primary_dsns current)
dsn=$old_dsn wait_until 30 is_sql_true "SELECT count(*) = $row_count FROM invoices" || fail_setup "the rows do not reach the old shard"

dsn=${new_dsns[0]} run_sql "SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active"
suspend_process "$result"
run_sql BEGIN "DELETE FROM invoices WHERE tenant_id = ${tenant_ids[0]}" "$(copy_rows "${tenant_ids[1]}")" COMMIT
dsn=$old_dsn wait_until 30 is_sql_true "SELECT count(*) = $row_count FROM pgrekey.parked_0" || fail_setup "the inserts are not parked"
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    resume_processes
    dsn=$old_dsn wait_until 30 is_sql_true "SELECT count(*) = 0 FROM pgrekey.parked_0" || fail_setup "the rows stay parked"
    sleep 1
fi
echo "SELECT count(*) FROM invoices WHERE tenant_id = ${tenant_ids[1]} \\watch 0.02" | "${psql_command[@]}" "$dsn" >"$work_directory/counts" 2>/dev/null &
"$PGREKEY" reshard abort &>"$work_directory/abort.log" &
abort_pid=$!
sleep 1
resume_processes
abort_result=success
wait "$abort_pid" || abort_result=$(tail -n 1 "$work_directory/abort.log")
run_sql "SELECT count(*) FROM invoices"
assert_equal "lowest count, final count and result of the abort" "$row_count $row_count success" \
    "$(grep . "$work_directory/counts" | sort -n | sed -n 1p) $result $abort_result"
