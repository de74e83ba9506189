#!/usr/bin/env bash
# Trigger: `--add-shards` moves buckets away from attached shards that keep serving, and is retired. A forgotten job still connects
# directly, and chooses the shard by the application's own key function.
# Expected: the denial of direct logins outlasts `retire`, so the job gets an error. Actual: `retire` admits it again. It finds no row of
# a moved customer, and its UPDATE and DELETE succeed without an effect.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120
start_server 0; start_server 1
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total bigint);
    INSERT INTO invoices SELECT customer_id, 100 FROM generate_series(1, 400) AS customer_id"
cat >"$work_directory/shards.yaml" <<YAML
key: customer_id
function: modulo
buckets: [0, 0, 0, 0]
shards: ["${mover_dsns[0]}"]
YAML
run_pgrekey cluster attach --replicas 1 --routers 1 --port "$(find_free_port)" "${attach_flags[@]}" --file "$work_directory/shards.yaml"
dsn=$(get_cluster_status '.routers[0].dsn')
move_flags=(--add-shards 1)
[[ ! ${WITHOUT_TRIGGER:-} ]] || move_flags=(--source-shards shard1_000)
run_pgrekey reshard run "${move_flags[@]}" --target "${mover_dsns[1]}" --allow-asynchronous-failover
direct_dsn=${admin_dsns[0]/postgres@/web@}
dsn=$direct_dsn try_sql "SELECT 1" && fail_setup "the cutover has not denied the direct login"
run_pgrekey reshard retire --yes
dsn=${admin_dsns[1]} run_sql "SELECT min(customer_id) FROM invoices"; moved_customer_id=$result
assert_sql "the routed count" 1 "SELECT count(*) FROM invoices WHERE customer_id = $moved_customer_id"
dsn=$direct_dsn try_sql "UPDATE invoices SET total = 0 WHERE customer_id = $moved_customer_id" \
    "SELECT count(*) FROM invoices WHERE customer_id = $moved_customer_id" || exit 0
report_fault "a denied login" "a successful direct UPDATE, and a count of $result for moved customer $moved_customer_id"
