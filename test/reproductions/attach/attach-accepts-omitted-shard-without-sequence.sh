#!/usr/bin/env bash
# Three shards by `range`, without a sequence. The file omits the last shard and its bound, of which the listed shards have no trace.
# Expected: `attach` and the prompt of `retire` show each listed shard's row count and key bounds, and the move keeps those rows. Actual: neither shows them.
. "$(dirname "$0")/../lib.sh"
assert_summary() { # COMMAND
    [[ $result == *"shard1_000 on "*": 1 row with keys from '0' to '0'"*"shard1_001 on "*": 1 row with keys from '100' to '100'"* ]] ||
        report_fault "the rows of each shard in the output of $1" "$result"
}
for index in 0 1 2; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))" \
        "INSERT INTO invoices (customer_id, tenant_id) VALUES ($((index * 100)), $index)"
done
bounds='"100"' shards="\"${mover_dsns[0]}\", \"${mover_dsns[1]}\""
[[ ${WITHOUT_TRIGGER:-} ]] && bounds+=', "200"' shards+=", \"${mover_dsns[2]}\""
echo "{key: customer_id, function: range, bounds: [$bounds], shards: [$shards], roles: [{name: web, password: web}], allow_asynchronous_failover: true}" >"$work_directory/shards.yaml"
run_refusable_pgrekey cluster attach --file "$work_directory/shards.yaml" --replicas 1 --routers 1 --port "$(find_free_port)"
assert_summary attach
dsn=$(get_cluster_status '.routers[0].dsn')
run_move
result=$("$PGREKEY" reshard retire 2>&1 <<<n) || true
assert_summary retire
assert_pgrekey reshard retire --yes
assert_sql "row count of the first two shards" 2 "SELECT count(*) FROM invoices WHERE customer_id < 200"
