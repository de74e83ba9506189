#!/usr/bin/env bash
# Trigger: a SERIALIZABLE withdrawal reads two accounts of one shard. A cut moves the savings account, which then gets a deposit, and a report reads both accounts.
# Expected: one of the three transactions fails with 40001, as on one server and without the cut. Actual: all commit, and the withdrawal charges a penalty that the report rules out.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, tenant_id bigint, balance bigint NOT NULL, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO accounts VALUES (1, 1, 0), (1, 2, 0)" "INSERT INTO accounts SELECT n, n, 0 FROM generate_series(3, 500) n"
start_move
level_sql="SET default_transaction_isolation = serializable"
checking_sql="customer_id = 1 AND tenant_id = 1" savings_sql="customer_id = 1 AND tenant_id = 2"
accept_serialization_failure() { [[ $result != *'ERROR 40001'* ]] || exit_with 0 "$result"; }
run_in_withdrawal() { send_query withdrawal "$1"; read_result withdrawal; accept_serialization_failure; [[ $result != *ERROR* ]] || fail_setup "$1: $result"; }
run_serializable_sql() { try_sql "$level_sql" "$1" || { accept_serialization_failure; fail_setup "$1: $result"; }; }

open_client withdrawal "$dsn"
run_in_withdrawal "$level_sql; BEGIN"
run_in_withdrawal "SELECT balance FROM accounts WHERE $checking_sql"
run_in_withdrawal "SELECT balance FROM accounts WHERE $savings_sql"
[[ ${WITHOUT_TRIGGER:-} ]] || assert_pgrekey reshard cutover --tenant 2
run_serializable_sql "UPDATE accounts SET balance = balance + 20 WHERE $savings_sql"
run_serializable_sql "SELECT balance FROM accounts WHERE customer_id = 1 ORDER BY tenant_id"
report=$result
run_in_withdrawal "UPDATE accounts SET balance = balance - 11 WHERE $checking_sql" # 10, and a penalty of 1 because both balances were 0.
run_in_withdrawal COMMIT
run_sql "SELECT balance FROM accounts WHERE customer_id = 1 ORDER BY tenant_id"
report_fault "40001 for one of the transactions" "three commits, with the reported balances $report and the final ones $result"
