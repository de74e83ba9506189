#!/usr/bin/env bash
# Trigger: a REPEATABLE READ transaction starts with SELECT 1. Transfers commit before and after its first read of a table.
# Expected: all its reads have one snapshot, from between BEGIN and that read, and it cannot overwrite a later commit.
# This script asserts a promise, and has shown no bug.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id integer, balance integer, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1, 0), (1, 2, 0)"
transfer_sql="UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN 1 ELSE -1 END WHERE customer_id = 1"
read_sql="SELECT balance FROM accounts WHERE customer_id = 1 AND id"
run_sql "$transfer_sql"
open_client reader "$dsn"
query_client reader "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
run_sql "$transfer_sql"
query_client reader "$read_sql = 1"; balance=$result
[[ $balance == [12] ]] || report_fault "balance 1 or 2" "$balance"
run_sql "$transfer_sql"
query_client reader "$read_sql = 1; $read_sql = 2"
assert_equal "the balances" "$balance -$balance" "$result"
send_query reader "$transfer_sql"; read_result reader
[[ $result == *'ERROR 40001'* ]] || report_fault "SQLSTATE 40001 for the update" "${result:-success}"
