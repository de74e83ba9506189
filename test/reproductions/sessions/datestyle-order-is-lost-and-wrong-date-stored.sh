#!/usr/bin/env bash
# A session sets the field order of DateStyle (DMY), and later only its output style, as psycopg2 does at connect with SET DATESTYLE TO 'ISO'.
# Expected: '01/02/2024' is stored as 1 February. Actual: the order falls back to MDY, and 2 January is stored.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, due_date date)"
second_value=ISO
has_trigger || second_value='ISO, DMY'
run_refusable_sql "SET DateStyle = 'SQL, DMY'" "SET DateStyle = '$second_value'" "INSERT INTO invoices VALUES (1, '01/02/2024')"
assert_sql "due_date" 2024-02-01 "SELECT due_date FROM invoices WHERE customer_id = 1"
