#!/usr/bin/env bash
# Trigger: a standby with a cascading standby is promoted for a drill, which the leader records. Both are then stopped.
# The operator repeats `cluster attach`,
# as to change a role. The controllers restart. After a later outage,
# the drill's servers start before the primary. WITHOUT_TRIGGER=1 omits the repeated attach.
# Expected: the routers ignore that server. Actual: they follow it, and lose every row since the drill.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0; start_standby 2 0; start_standby 3 2
set_synchronous_standbys "ANY 1 (server0, server1, server2, server3)" 0 1 2 3
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1 2 3)"
run_sql "INSERT INTO invoices VALUES (1)"
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
wait_until 20 grep -rqs --include='*.log' 'stored the forked timeline' "$PGREKEY_DATA_DIR" || fail_setup "the leader has not seen the drill"
stop_server 3 fast; stop_server 2 fast
[[ ${WITHOUT_TRIGGER:-} ]] || run_refusable_pgrekey cluster attach --role web=WEB_PASSWORD --shard "$(format_shard_dsn 0 1 2 3)"
run_pgrekey cluster down; run_pgrekey cluster up # Only the memory of the leader still had the drill.
run_sql "INSERT INTO invoices VALUES (2)"
stop_server 0 fast
start_stopped_server 2; start_stopped_server 3
wait_for_synchronous_standby 2
sleep 4 # A leader without the record follows the drill meanwhile.
start_stopped_server 0
timeout_seconds=15 wait_until 30 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || report_fault "an answer" "$result"
assert_equal "the rows" "1 2" "$result"
