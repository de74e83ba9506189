#!/usr/bin/env bash
# Trigger: a transaction runs INSERT ... ON CONFLICT (id) DO UPDATE ... WHERE, whose condition is false, so PostgreSQL locks the stored row.
# The proposed row has another tenant_id than the stored one. The transaction reads the balance. A cutover moves the stored row's tenant,
# another client adds 100, and the transaction stores the balance that it read plus 1. No fault, no flag.
# Promise: guarantees.md 1; router.md "The cut waits for a transaction that has locked one of its ranges".
# Expected: 111, or 40001 for one of them. Actual: both commit, and the balance is 11. WITHOUT_TRIGGER=1 proposes the stored tenant_id.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE accounts (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, balance int);
INSERT INTO accounts (customer_id, tenant_id, balance) SELECT n, n, 10 FROM generate_series(1, 200) n;
SQL
start_move --shards 1 # Tenants 7, 8 and 10 are in three different ranges.
run_pgrekey reshard cutover --tenant 10
proposed_tenant=8; [[ ! ${WITHOUT_TRIGGER:-} ]] || proposed_tenant=7
account="id = 7 AND customer_id = 7 AND tenant_id = 7"
open_client holder "$dsn"; open_client other "$dsn"
query_client holder "BEGIN; INSERT INTO accounts VALUES (7, 7, $proposed_tenant, 0) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE accounts.balance IS NULL"
query_client holder "SELECT balance FROM accounts WHERE $account"; balance=$result
timeout_seconds=10 try_pgrekey reshard cutover --tenant 7 || true
send_query other "UPDATE accounts SET balance = balance + 100 WHERE $account"; sleep 1
send_query holder "UPDATE accounts SET balance = $((balance + 1)) WHERE $account; COMMIT"; read_result holder; holder_result=$result
read_result other
[[ $holder_result$result == *'ERROR 40001'* ]] && { result=$holder_result$result; accept_refusal; }
[[ -z $holder_result$result ]] || fail_setup "$holder_result $result"
assert_sql balance 111 "SELECT balance FROM accounts WHERE $account"
