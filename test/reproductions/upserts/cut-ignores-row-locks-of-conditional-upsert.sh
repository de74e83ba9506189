#!/usr/bin/env bash
# Trigger: a transaction creates or locks two accounts by one INSERT ... ON CONFLICT DO UPDATE ... WHERE, whose condition is false; PostgreSQL
# locks such rows. It reads a balance. A cutover moves the account, another client adds 100, and the transaction stores the balance that it read plus 1.
# Promise: router.md "The cut waits for a transaction that has locked one of its ranges"; guarantees.md 1. No fault.
# Expected: 111, or 40001 for one of them. Actual: both commit, and the balance is 11. WITHOUT_TRIGGER=1 upserts only one account.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE accounts (customer_id bigint, tenant_id bigint, balance int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO accounts SELECT n, n, 10 FROM generate_series(1, 200) n;
SQL
start_move --shards 1
get_range() { "$PGREKEY" reshard cutover --tenant "$1" --dry-run --json | jq .span.first; } # TENANT
tenants=(7)
for tenant in {8..200}; do
    range=$(get_range "$tenant")
    [[ $range == "$(get_range 7)" || $range == "$(get_range "${tenants[-1]}")" ]] || tenants+=("$tenant")
    ((${#tenants[@]} < 3)) || break
done
run_pgrekey reshard cutover --tenant "${tenants[2]}"
rows="(7, 7, 0)"; [[ ${WITHOUT_TRIGGER:-} ]] || rows+=", (${tenants[1]}, ${tenants[1]}, 0)"
account="customer_id = 7 AND tenant_id = 7"
open_client holder "$dsn"; open_client other "$dsn"
query_client holder "BEGIN; INSERT INTO accounts VALUES $rows ON CONFLICT (customer_id, tenant_id) DO UPDATE SET balance = 0 WHERE accounts.balance IS NULL"
query_client holder "SELECT balance FROM accounts WHERE $account"; balance=$result
timeout_seconds=10 try_pgrekey reshard cutover --tenant 7 || true
send_query other "UPDATE accounts SET balance = balance + 100 WHERE $account"; sleep 1
send_query holder "UPDATE accounts SET balance = $((balance + 1)) WHERE $account; COMMIT"; read_result holder; holder_result=$result
read_result other
[[ $holder_result$result == *'ERROR 40001'* ]] && { result=$holder_result$result; accept_refusal; }
[[ -z $holder_result$result ]] || fail_setup "$holder_result $result"
assert_sql balance 111 "SELECT balance FROM accounts WHERE $account"
