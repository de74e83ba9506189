#!/usr/bin/env bash
# Trigger: `--add-shards` moves buckets away from an attached shard that keeps serving. After `retire`, the administrator creates a login
# for a job that still chooses the shard by the application's own key function. WITHOUT_TRIGGER=1 creates the login before the move.
# Expected: the leader denies that login, as on a retired shard. Actual: it visits no serving shard, so the job finds no row of a moved customer.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns, mover_dsns, attach_flags and result.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120
create_login() { for dsn in "${admin_dsns[@]}"; do run_sql "CREATE ROLE reports LOGIN IN ROLE pg_read_all_data"; done; }
is_denied() { ! dsn=${admin_dsns[0]/postgres@/reports@} try_sql "SELECT count(*) FROM invoices WHERE customer_id = $moved_customer_id"; }
start_server 0; start_server 1
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total bigint);
    INSERT INTO invoices SELECT customer_id, 100 FROM generate_series(1, 400) AS customer_id"
cat >"$work_directory/shards.yaml" <<YAML
key: customer_id
function: modulo
buckets: [0, 0, 0, 0]
shards: ["${mover_dsns[0]}"]
YAML
[[ ! ${WITHOUT_TRIGGER:-} ]] || create_login
run_pgrekey cluster attach --replicas 1 --routers 1 --port "$(find_free_port)" "${attach_flags[@]}" --file "$work_directory/shards.yaml"
run_pgrekey reshard run --add-shards 1 --target "${mover_dsns[1]}" --allow-asynchronous-failover
run_pgrekey reshard retire --yes
dsn=${admin_dsns[1]} run_sql "SELECT min(customer_id) FROM invoices"; moved_customer_id=$result
[[ ${WITHOUT_TRIGGER:-} ]] || create_login
wait_until 15 is_denied || report_fault "a denied login" "a count of $result for moved customer $moved_customer_id"
