#!/usr/bin/env bash
# Trigger: between cuts, UPDATE ... WHERE id = 7 waits for another transaction's lock on that invoice, which is on the new shard.
# A cutover gives that shard another tenant. The other transaction then assigns the invoice to that tenant, and commits. No fault.
# Promise: guarantees.md 2 ("A write's row count and its constraint errors are reads too").
# Expected: the UPDATE changes the invoice, which exists throughout, or fails. Actual: it succeeds with 0 rows, and the total stays 10.
# WITHOUT_TRIGGER=1 runs that cutover before the UPDATE.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
INSERT INTO invoices (customer_id, tenant_id, total) SELECT n, n, 10 FROM generate_series(1, 200) n;
SQL
start_move --shards 1
get_range() { "$PGREKEY" reshard cutover --tenant "$1" --dry-run --json | jq .span.first; } # TENANT
for other_tenant in {8..200}; do [[ $(get_range "$other_tenant") == "$(get_range 7)" ]] || break; done
run_pgrekey reshard cutover --tenant 7
[[ ! ${WITHOUT_TRIGGER:-} ]] || run_pgrekey reshard cutover --tenant "$other_tenant"
open_client holder "$dsn"; open_client writer "$dsn"; open_client monitor "$(get_primary_dsns target)"
has_lock_waiter() { query_client monitor "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"; [[ $result == t ]]; }
query_client holder "BEGIN; SELECT FROM invoices WHERE id = 7 AND customer_id = 7 AND tenant_id = 7 FOR UPDATE"
# Without a lock_timeout, the router repeats a waiting statement after 0.5 to 1.5 s, so the cut and the commit must fit in that time.
query_client writer "SET lock_timeout = '${LOCK_TIMEOUT:-30s}'"
send_query writer "UPDATE invoices SET total = total + 5 WHERE id = 7 RETURNING total"
wait_until 5 has_lock_waiter || fail_setup "the UPDATE does not wait for the row lock"
run_pgrekey reshard cutover --tenant "$other_tenant"
query_client holder "UPDATE invoices SET tenant_id = $other_tenant WHERE id = 7 AND customer_id = 7 AND tenant_id = 7; COMMIT"
read_result writer
[[ $result == 'ERROR 40001'* ]] && accept_refusal
returned_total=$result
run_sql "SELECT total FROM invoices WHERE id = 7"
assert_equal "returned and stored total" "15, 15" "${returned_total:-no row}, $result"
