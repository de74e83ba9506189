#!/usr/bin/env bash
# An UPDATE with a subquery on another table waits for a transaction that changes the row's customer_id, which is in its primary key.
# Promise: guarantees.md 2 and "an answer that one PostgreSQL server could give"; sql.md: a write is repeated if a row leaves its shard.
# Expected: the invoice, which matches before and after that transaction, is updated (or 40001). Actual: UPDATE 0 without an error.
# WITHOUT_TRIGGER=1 replaces the subquery with its value.
. "$(dirname "$0")/../lib.sh"
paid_ids="SELECT invoice_id FROM payments"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || paid_ids=7
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id bigint, status text, PRIMARY KEY (customer_id, id));
    CREATE TABLE payments (customer_id bigint, invoice_id bigint, PRIMARY KEY (customer_id, invoice_id))"
run_sql "INSERT INTO invoices VALUES (1, 7, 'open')" "INSERT INTO payments VALUES (1, 7)"
has_lock_waiter() { run_on_layout current "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"; [[ $result == *t* ]]; }
open_client mover "$dsn"
open_client writer "$dsn"
query_client mover "BEGIN; UPDATE invoices SET customer_id = ${NEW_CUSTOMER_ID:-2} WHERE customer_id = 1 AND id = 7"
send_query writer "UPDATE invoices SET status = 'paid' WHERE id IN ($paid_ids)"
wait_until 10 has_lock_waiter || fail_setup "the UPDATE does not wait for the row lock"
query_client mover COMMIT
read_result writer
[[ $result != *'ERROR 40001'* && $result != *'ERROR 0A000'* ]] || accept_refusal
assert_sql status paid "SELECT status FROM invoices WHERE id = 7"
echo "as expected"
