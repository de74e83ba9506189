#!/usr/bin/env bash
# Trigger: a router is cut off from the controllers during a cutover and a retirement. Another router then updates a row,
# and the first one runs reads whose WHERE clause has a condition that PostgreSQL finds false before it scans a row.
# Expected: each read returns the new value or fails. Actual: it returns the retired shard's value.
# WITHOUT_TRIGGER=1 has the same subqueries in the select list of a query without such a condition.
# shellcheck disable=SC2154 # proxiedrouter.bash assigns extra_dsn and proxy_pid.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, status text, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT id, id, 'open' FROM generate_series(1, 100) AS id;
SQL
start_move
start_proxied_router
invoice="invoices WHERE customer_id = 1 AND tenant_id = 1"
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    queries=("SELECT 'paid' FROM $invoice AND status = 'paid'" "SELECT count(*) || (SELECT status FROM $invoice) FROM $invoice AND status = ''")
else
    queries=("SELECT 'paid' WHERE EXISTS (SELECT FROM $invoice AND status = 'paid')" "SELECT count(*) || (SELECT status FROM $invoice) FROM $invoice AND 1 = 0")
fi
expected_results=(paid 0paid)
dsn=$extra_dsn run_sql "${queries[@]}"

suspend_process "$proxy_pid"
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
run_sql "UPDATE invoices SET status = 'paid' WHERE customer_id = 1 AND tenant_id = 1"
wrong_results=()
for index in "${!queries[@]}"; do
    run_sql "${queries[index]}"
    [[ $result == "${expected_results[index]}" ]] || fail_setup "the connected router returned $result for ${queries[index]}"
    dsn=$extra_dsn try_sql "SET statement_timeout = '2s'" "${queries[index]}" || continue
    [[ $result == "${expected_results[index]}" ]] || wrong_results+=("${result:-no row} for ${queries[index]};")
done
((${#wrong_results[@]} == 0)) || report_fault "the new status or an error" "${wrong_results[*]}"
