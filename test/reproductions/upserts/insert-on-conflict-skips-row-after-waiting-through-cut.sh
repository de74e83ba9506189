#!/usr/bin/env bash
# Trigger: between cuts, a transaction deletes account A. A two-row INSERT (A, B) ON CONFLICT DO NOTHING on the same shard waits for it.
# A cutover moves B. The transaction deletes B too, and commits. No fault, and no lag but the usual one.
# Promise: guarantees.md 1, 2 (a write's row count is a read) and 3 (a request on a stale map is never applied).
# Expected: both rows are inserted. Actual: B conflicts with the follower row of the deleted B and is skipped, so B is absent afterwards.
# WITHOUT_TRIGGER=1 leaves out that cutover.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE accounts (customer_id bigint, tenant_id bigint, balance int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO accounts SELECT n, n, 10 FROM generate_series(1, 200) n;
SQL
start_move --shards 1
declare -A tenant_by_range
for tenant in {1..200}; do
    tenant_by_range[$("$PGREKEY" reshard cutover --tenant "$tenant" --dry-run --json | jq .span.first)]=$tenant
    ((${#tenant_by_range[@]} < 3)) || break
done
read -r a b moved <<<"${tenant_by_range[*]}"
run_pgrekey reshard cutover --tenant "$moved"
open_client deleter "$dsn"; open_client inserter "$dsn"; open_client monitor "$(get_primary_dsns current)"
has_lock_waiter() { query_client monitor "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"; [[ $result == t ]]; }
query_client deleter "BEGIN; DELETE FROM accounts WHERE customer_id = $a AND tenant_id = $a"
send_query inserter "INSERT INTO accounts VALUES ($a, $a, 20), ($b, $b, 20) ON CONFLICT DO NOTHING"
wait_until 5 has_lock_waiter || fail_setup "the INSERT does not wait for the DELETE"
[[ ${WITHOUT_TRIGGER:-} ]] || timeout_seconds=10 try_pgrekey reshard cutover --tenant "$b" || true # A build may make the cut wait.
send_query deleter "DELETE FROM accounts WHERE customer_id = $b AND tenant_id = $b; COMMIT"; read_result deleter; deleter_result=$result
read_result inserter
[[ $deleter_result$result == *'ERROR 40001'* ]] && { result=$deleter_result$result; accept_refusal; }
[[ -z $deleter_result$result ]] || fail_setup "$deleter_result $result"
assert_sql "balances of A and B" "20 20" "SELECT balance FROM accounts WHERE tenant_id IN ($a, $b)"
