#!/usr/bin/env bash
# Trigger: with max_connections = 100, 40 clients on each of two routers take one session-level advisory lock each, and then stay idle.
# That is the proportion of six routers and the default of 300.
# Expected: holders of advisory locks delay only each other, so a point read succeeds, as it does beside 20 holders on each router.
# Actual: the holders take the whole budget and also the connections for a role's first one, so every statement on that shard gets 53300.
. "$(dirname "$0")/../lib.sh"

holder_count=40
[[ ! ${WITHOUT_TRIGGER:-} ]] || holder_count=20
start_cluster --shards 1 --routers 2 --port 0 --postgres-setting max_connections=100 <<'SQL'
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
INSERT INTO invoices VALUES (1);
SQL
mapfile -t router_dsns < <(get_cluster_status '.routers[].dsn')
open_client reader "$dsn"
query_client reader "SELECT customer_id FROM invoices WHERE customer_id = 1"

# A holder that finds no connection gets 53300, which is correct.
for ((index = 0; index < 2 * holder_count; index++)); do
    open_client "holder$index" "${router_dsns[index % 2]}"
    query_client "holder$index" "SHOW server_version"
done
for ((index = 0; index < 2 * holder_count; index++)); do send_query "holder$index" "SELECT pg_advisory_lock($index)"; done
sleep 8

send_query reader "SELECT customer_id FROM invoices WHERE customer_id = 1"
read_result reader
assert_equal "the point read to return" 1 "$result"
