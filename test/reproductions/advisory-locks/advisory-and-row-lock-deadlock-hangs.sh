#!/usr/bin/env bash
# Two transactions take pg_advisory_xact_lock and a row lock in opposite orders.
# Expected: 40P01 after 1 s as in PostgreSQL, or 40001 after 2 to 3 s. Actual: both wait forever, and so does every later writer of the row.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint, balance integer, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1, 10), (1, 2, 20)"
run_python_client deadlock_with_advisory_lock "$dsn"
[[ $result == resolved ]] || report_fault "40P01 or 40001 within 20 s" "$result"
