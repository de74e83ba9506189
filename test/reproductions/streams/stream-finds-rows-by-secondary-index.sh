#!/usr/bin/env bash
# A filled and analyzed table has an ordinary index on the two shard keys. One tenant has 20,000 of its 200,000 rows, and a client updates them.
# Expected: the stream applies that within seconds. Actual: it finds each row by that index, so it reads the whole tenant for each.
# WITHOUT_TRIGGER=1 omits the index.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
index_sql="CREATE INDEX ON invoices (tenant_id, customer_id)"
[[ ${WITHOUT_TRIGGER:-} ]] && index_sql=''
start_cluster --shards 1 <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
    is_paid boolean DEFAULT false); $index_sql"
seq 200000 | awk '{ customer_id = $1 % 10 ? $1 % 5003 + 1 : 0; print customer_id "," customer_id % 1009 }' >"$work_directory/rows.csv"
run_sql "\\copy invoices (customer_id, tenant_id) FROM $work_directory/rows.csv CSV"
run_on_layout current "ANALYZE invoices"
start_move --shards 1
run_sql "UPDATE invoices SET is_paid = true WHERE customer_id = 0"
dsn=$(get_primary_dsns target)
wait_until 15 is_sql_true "SELECT count(*) = 20000 FROM invoices WHERE customer_id = 0 AND is_paid" && exit
run_sql "SELECT count(*) FROM invoices WHERE is_paid"
report_fault "20000 updates on the new shard within 15 s" "$result, and a lag of $(get_move_status .max_lag_seconds) s"
