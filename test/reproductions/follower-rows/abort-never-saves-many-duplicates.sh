#!/usr/bin/env bash
# After the cutover, an import of 150,000 rows runs twice, for two tenants, and violates a key that --assume-unique declared.
# Expected: `reshard abort` "finishes anyway", and saves the duplicates.
# Actual: saving them exceeds the cut's deadline of 1 s, so the cut fails for ever, and holds writes for 1 s each time.
# WITHOUT_TRIGGER=1 imports 100 rows.
. "$(dirname "$0")/../lib.sh"
row_count=${ROW_COUNT:-150000}
[[ ${WITHOUT_TRIGGER:-} ]] && row_count=100
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, id bigint, tenant_id bigint NOT NULL,
    amount numeric DEFAULT 1, status text DEFAULT 'open', due_date date DEFAULT '2020-01-01', note text, PRIMARY KEY (customer_id, id))"
run_move --shards 2 --assume-unique invoices_pkey
run_sql "INSERT INTO invoices VALUES $(for id in {1..20}; do printf '(0, %d, %d),' "$id" "$id"; done) (0, 0, 1)"
for new_dsn in $(get_primary_dsns target); do
    dsn=$new_dsn run_sql "SELECT min(tenant_id) FROM invoices"
    seq -f "1,%.0f,$result" "$row_count" >"$work_directory/rows.csv"
    run_sql "\\copy invoices (customer_id, id, tenant_id) FROM $work_directory/rows.csv CSV"
done
dsn=$(get_primary_dsns current) wait_until 60 is_sql_true "SELECT count(*) = $row_count FROM pgrekey.parked_0" ||
    fail_setup "the duplicates are not parked"
timeout_seconds=30 try_pgrekey reshard abort || true
is_move_status '.phase == "aborted"' || report_fault "phase aborted" "$result"
