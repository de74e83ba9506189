#!/usr/bin/env bash
# Trigger: after a cutover, one transaction inserts an invoice of category 5, and DELETE FROM categories (a reference table, ON DELETE CASCADE)
# waits for it. The operator runs `rollback`, and the INSERT commits while the cut waits for it. No fault.
# Promise: guarantees.md 6 and "an answer that one PostgreSQL server could give"; planning.md "Triggers and cascades fire once, on the row's owner".
# Expected: the DELETE also deletes the invoice, or fails. Actual: the DELETE succeeds, and the invoice remains and refers to no category.
# WITHOUT_TRIGGER=1 runs the rollback after both transactions.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table categories <<'SQL'
CREATE TABLE categories (code int PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, category int REFERENCES categories ON DELETE CASCADE, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO categories VALUES (1), (5);
INSERT INTO invoices SELECT n, n, 1 FROM generate_series(1, 200) n;
SQL
start_move --shards 1
run_pgrekey reshard cutover --tenant 7
open_client inserter "$dsn"; open_client deleter "$dsn"; open_client monitor "$(get_primary_dsns target)"
has_lock_waiter() { query_client monitor "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND locktype = '$1'"; [[ $result == t ]]; } # LOCK_TYPE
query_client inserter "BEGIN; INSERT INTO invoices VALUES (1, 7, 5)"
send_query deleter "DELETE FROM categories WHERE code = 5"
wait_until 5 has_lock_waiter transactionid || fail_setup "the DELETE does not wait for the INSERT"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    timeout 40 "$PGREKEY" reshard rollback &>"$work_directory/rollback_output" &
    wait_until 5 has_lock_waiter advisory || true
fi
query_client inserter COMMIT
read_result deleter
[[ $result == 'ERROR 40001'* ]] && accept_refusal
[[ -z $result ]] || fail_setup "DELETE: $result"
assert_pgrekey reshard rollback
assert_sql "count of category 5, and of its invoices" "0 0" "SELECT count(*) FROM categories WHERE code = 5" "SELECT count(*) FROM invoices WHERE category = 5"
