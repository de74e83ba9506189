#!/usr/bin/env bash
# Trigger: a standby is promoted for a drill, which the leader records, and is then stopped. The operator repeats `cluster attach`,
# as to change a role. The controllers restart. After a later outage,
# the drill's server starts before the primary. WITHOUT_TRIGGER=1 omits the repeated attach.
# Expected: the routers ignore that server. Actual: they follow it, and lose every row since the drill.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0
set_synchronous_standbys "ANY 1 (server0, server1)" 0 1
wait_for_synchronous_standby 0
run_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 1 --port "$(find_free_port)" \
    "${attach_flags[@]}" --shard "$(format_shard_dsn 0 1)"
dsn=$(get_cluster_status '.routers[0].dsn')
run_sql "INSERT INTO invoices VALUES (1)"
set_synchronous_standbys "" 0 1
dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
wait_until 20 grep -rqs --include='*.log' 'stored the forked timeline' "$PGREKEY_DATA_DIR" || fail_setup "the leader has not seen the drill"
stop_server 1 fast
[[ ${WITHOUT_TRIGGER:-} ]] || run_refusable_pgrekey cluster attach "${attach_flags[@]}" --shard "$(format_shard_dsn 0 1)"
run_pgrekey cluster down; run_pgrekey cluster up # Only the memory of the leader still had the drill.
run_sql "INSERT INTO invoices VALUES (2)"
stop_server 0 fast
start_stopped_server 1
sleep 4 # A leader without the record follows the drill meanwhile.
start_stopped_server 0
timeout_seconds=15 wait_until 30 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || report_fault "an answer" "$result"
assert_equal "the rows" "1 2" "$result"
