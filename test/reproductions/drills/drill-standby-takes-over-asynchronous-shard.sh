#!/usr/bin/env bash
# Trigger: the standby of an attached shard with --allow-asynchronous-failover is promoted for a drill. The primary keeps running and committing.
# Expected: the INSERT fails, or the primary has its row. Actual: the router acknowledges it on the drill's server alone.
# WITHOUT_TRIGGER=1 promotes nothing.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0
run_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 1 --port "$(find_free_port)" "${attach_flags[@]}" --shard "$(format_shard_dsn 0 1)"
dsn=$(get_cluster_status '.routers[0].dsn')
run_sql "INSERT INTO invoices VALUES (1)"
sleep 0.5
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
sleep 2
timeout_seconds=15 try_sql "INSERT INTO invoices VALUES (2)" || accept_refusal
dsn=${admin_dsns[0]} assert_sql "rows on the primary" "1 2" "SELECT customer_id FROM invoices ORDER BY 1"
