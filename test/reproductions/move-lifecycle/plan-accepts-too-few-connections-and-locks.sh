#!/usr/bin/env bash
# Trigger: the old shard has too few connections for the router, its direct clients and a move, and too few locks for the ranges of 64 shards.
# Expected: `plan` names both settings with the values that they need. Actual: it accepts the move, which then fails with 53300 or 53200.
. "$(dirname "$0")/../lib.sh"
start_server 0 max_connections=30 max_prepared_transactions=10 max_locks_per_transaction=10
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT id, id FROM generate_series(1, 10000) AS id"
assert_pgrekey reshard plan --shards 2 --key tenant_id

for index in {1..6}; do
    open_client "direct$index" "${admin_dsns[0]}"
    query_client "direct$index" "SELECT 1"
done
try_pgrekey reshard plan --shards 64 --key tenant_id && report_fault "a refusal" "a plan"
for expected in "routers: 1, their sessions: 2, direct sessions: 6" "raise max_connections to at least 32" "raise max_locks_per_transaction to at least 3"; do
    [[ $result == *"$expected"* ]] || report_fault "\"$expected\"" "$result"
done
