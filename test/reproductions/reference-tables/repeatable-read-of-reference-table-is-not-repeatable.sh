#!/usr/bin/env bash
# A REPEATABLE READ transaction reads a reference table twice, and another client updates it in between.
# Expected: the same rate twice, or 0A000. Actual: the second read returns the new rate, because such reads take no snapshot.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster --reference-table tax_rates <<'SQL'
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE TABLE tax_rates (country text PRIMARY KEY, rate integer);
INSERT INTO tax_rates VALUES ('DE', 19);
SQL
open_client reader "$dsn"
query_client reader "BEGIN ISOLATION LEVEL REPEATABLE READ"
has_trigger || query_client reader "SELECT count(*) FROM invoices WHERE customer_id = 1" # Pins the transaction.
send_query reader "SELECT rate FROM tax_rates"; read_result reader
is_sql_refusal && accept_refusal
run_sql "UPDATE tax_rates SET rate = 21"
query_client reader "SELECT rate FROM tax_rates"
assert_equal "the second read to return" 19 "$result"
