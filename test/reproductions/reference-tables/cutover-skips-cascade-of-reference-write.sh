#!/usr/bin/env bash
# Trigger: between cuts, one transaction inserts an invoice of category 5, and an UPDATE of that category's key (a reference table, ON UPDATE CASCADE)
# waits for it. The operator runs `cutover`, and the INSERT commits while the cut waits for it. No fault.
# Promise: guarantees.md 6 and "an answer that one PostgreSQL server could give"; planning.md "Triggers and cascades fire once, on the row's owner".
# Expected: the invoice has the new key, or the UPDATE fails. Actual: the UPDATE succeeds, and the invoice keeps the former key, which no category has.
# WITHOUT_TRIGGER=1 runs the cutover after both transactions.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table categories <<'SQL'
CREATE TABLE categories (code int PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, category int REFERENCES categories ON UPDATE CASCADE, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO categories VALUES (1), (5);
INSERT INTO invoices SELECT n, n, 1 FROM generate_series(1, 200) n;
SQL
start_move --shards 1
run_pgrekey reshard cutover --percent 50
server_sql="SELECT inet_server_addr()::text || inet_server_port()"
run_on_layout current "$server_sql"; old_server=$result
for tenant in {1..200}; do run_sql "$server_sql FROM invoices WHERE customer_id = $tenant AND tenant_id = $tenant"; [[ $result != "$old_server" ]] || break; done
open_client inserter "$dsn"; open_client updater "$dsn"; open_client monitor "$(get_primary_dsns current)"
has_lock_waiter() { query_client monitor "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND locktype = '$1'"; [[ $result == t ]]; } # LOCK_TYPE
query_client inserter "BEGIN; INSERT INTO invoices VALUES (0, $tenant, 5)"
send_query updater "UPDATE categories SET code = 6 WHERE code = 5"
wait_until 5 has_lock_waiter transactionid || fail_setup "the UPDATE does not wait for the INSERT"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    timeout 40 "$PGREKEY" reshard cutover --tenant "$tenant" &>"$work_directory/cutover_output" &
    wait_until 5 has_lock_waiter advisory || true
fi
query_client inserter COMMIT
read_result updater
[[ $result == 'ERROR 40001'* ]] && accept_refusal
[[ -z $result ]] || fail_setup "UPDATE: $result"
assert_pgrekey reshard cutover --tenant "$tenant"
assert_sql "count of category 5, and of its invoices" "0 0" "SELECT count(*) FROM categories WHERE code = 5" "SELECT count(*) FROM invoices WHERE category = 5"
