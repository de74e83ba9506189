#!/usr/bin/env bash
# Three shards by `range`, without a sequence. The file omits the last shard and its bound, of which the listed shards have no trace.
# Expected: `attach` or the move is refused, or the new layout has all 3 rows. Actual: `retire` passes with 2 rows.
. "$(dirname "$0")/../lib.sh"
for index in 0 1 2; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))" \
        "INSERT INTO invoices (customer_id, tenant_id) VALUES ($((index * 100)), $index)"
done
bounds='"100"' shards="\"${mover_dsns[0]}\", \"${mover_dsns[1]}\""
[[ ${WITHOUT_TRIGGER:-} ]] && bounds+=', "200"' shards+=", \"${mover_dsns[2]}\""
echo "{key: customer_id, function: range, bounds: [$bounds], shards: [$shards], roles: [{name: web, password: web}], allow_asynchronous_failover: true}" >"$work_directory/shards.yaml"
run_refusable_pgrekey cluster attach --file "$work_directory/shards.yaml" --replicas 1 --routers 1 --port "$(find_free_port)"
dsn=$(get_cluster_status '.routers[0].dsn')
run_move
run_refusable_pgrekey reshard retire --yes
assert_sql "row count" 3 "SELECT count(*) FROM invoices"
