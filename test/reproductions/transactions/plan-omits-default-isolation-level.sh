#!/usr/bin/env bash
# Trigger: the application's role defaults to REPEATABLE READ, and its statements have only the old key.
# Expected: `plan` names the level and the writes that would be refused, and a read by the old key still works after the move. Actual: `plan` says nothing.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, tenant_id bigint, balance integer, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO accounts SELECT 1, generate_series(1, 100)"
run_on_layout current "ALTER ROLE app SET default_transaction_isolation = 'repeatable read'"
run_pgrekey reshard plan --key tenant_id --shards 2
[[ $result == *"REPEATABLE READ for role app"* ]] || report_fault "a warning about the isolation level" "${result##*Warning}"
run_move
assert_sql "the level and the row count" "repeatable read 100" "SHOW transaction_isolation" "SELECT count(*) FROM accounts WHERE customer_id = 1"
assert_pgrekey reshard abort
update_sql="UPDATE accounts SET balance = 1 WHERE customer_id = 1"
run_sql "SET default_transaction_isolation = serializable" "$update_sql" "$update_sql"
! try_pgrekey reshard plan --key tenant_id --shards 2 && [[ $result == *"must stay on one shard"* ]] ||
    report_fault "plan to refuse the serializable update" "$result"
