#!/usr/bin/env bash
# Trigger: a migration creates a sequence and takes a value with SELECT nextval. Its next DDL statement waits over 100 ms for a lock,
# so the router rolls back to its savepoint and creates the sequence again. No move and no fault.
# Expected: the stored value is never issued again. Actual: the next nextval returns it again.
# WITHOUT_TRIGGER=1 omits the lock wait.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id))"
open_client migration "$dsn"; open_client writer "$dsn"
query_client writer "BEGIN"
if has_trigger; then query_client writer "INSERT INTO invoices VALUES (1, 0)"; fi
query_refusable_client migration "BEGIN; CREATE SEQUENCE invoice_numbers"
query_refusable_client migration "SELECT nextval('invoice_numbers')"; first_number=$result
send_query migration "ALTER TABLE invoices ADD COLUMN number bigint"
sleep 1
query_client writer "COMMIT"
read_client_or_accept_refusal migration
query_refusable_client migration "INSERT INTO invoices VALUES (1, 1, $first_number); COMMIT"
for customer_id in 1 2; do run_sql "INSERT INTO invoices VALUES ($customer_id, 2, nextval('invoice_numbers'))"; done
assert_sql "count of invoices with number $first_number" 1 "SELECT count(*) FROM invoices WHERE number = $first_number"
