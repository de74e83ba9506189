#!/usr/bin/env bash
# Trigger: `reshard mirror` repeats a read with string_agg, which the router gathers on the new layout.
# Expected: no error in the report, because the read succeeds after the cutover. Actual: every repetition is reported as 0A000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount integer, PRIMARY KEY (customer_id, tenant_id));
SQL
run_sql "INSERT INTO invoices SELECT 1, tenant_id, 1 FROM generate_series(1, 20) AS tenant_id"
start_move
query="SELECT sum(amount) FROM invoices WHERE customer_id = 1"
if has_trigger; then query="SELECT length(string_agg(amount::text, '')) FROM invoices WHERE customer_id = 1"; fi
"$PGREKEY" reshard mirror --percent 100 --duration 3s &>"$work_directory/mirror.log" &
mirror_pid=$!
while kill -0 "$mirror_pid" 2>/dev/null; do run_sql "$query"; done
report=$(grep 'FROM invoices' "$work_directory/mirror.log") || fail_setup "reshard mirror: $(<"$work_directory/mirror.log")"
run_pgrekey reshard cutover --on-regression continue
assert_sql "after the cutover a result of" 20 "$query"
[[ $report != *0A000* ]] || report_fault "no error for a read that succeeds after the cutover" "$report"
