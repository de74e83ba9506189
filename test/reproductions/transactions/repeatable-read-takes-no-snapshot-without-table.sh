#!/usr/bin/env bash
# Trigger: a REPEATABLE READ transaction starts with SELECT 1. Another client then updates a row, and the transaction reads it.
# Expected: the balance as of SELECT 1, which takes the snapshot in PostgreSQL, or 40001 or 0A000. Actual: the updated balance.
# WITHOUT_TRIGGER=1 starts with a read of the table.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer); INSERT INTO accounts VALUES (1, 10)"
first_sql="SELECT 1 FROM accounts WHERE customer_id = 1"
if has_trigger; then first_sql="SELECT 1"; fi
open_client reader "$dsn"
query_refusable_client reader "BEGIN ISOLATION LEVEL REPEATABLE READ; $first_sql"
run_sql "UPDATE accounts SET balance = 20 WHERE customer_id = 1"
query_refusable_client reader "SELECT balance FROM accounts WHERE customer_id = 1"
assert_equal "balance" 10 "$result"
