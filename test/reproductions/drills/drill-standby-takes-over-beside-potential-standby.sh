#!/usr/bin/env bash
# Trigger: the DSN lists the primary and its synchronous standby, and omits a potential one. While the controllers are suspended,
# the listed standby is promoted for a drill, and the primary acknowledges a row. The primary is restarting when the controllers resume.
# Expected: the routers return that row. Actual: they follow the promoted server. WITHOUT_TRIGGER=1 lists every server.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0; start_standby 2 0
set_synchronous_standbys "FIRST 1 (server2, server1, server0)" 0 1 2
dsn=${admin_dsns[0]} wait_until 20 is_sql_true "SELECT count(*) > 0 FROM pg_stat_replication WHERE sync_state = 'potential'" || fail_setup "server 0 has no potential standby"
attach_shard_dsns "$(format_shard_dsn 0 ${WITHOUT_TRIGGER:+1} 2)"
run_sql "INSERT INTO invoices VALUES (1)"
for pid in $(get_cluster_status '.controllers[].pid'); do suspend_process "$pid"; done
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"; set_synchronous_standbys "" 2
run_sql "INSERT INTO invoices VALUES (2)"
stop_server 0 fast
resume_processes
sleep 3
stop_server 1 fast # An absent standby proves nothing either.
sleep 1
start_stopped_server 0; start_stopped_server 1
wait_for_synchronous_standby 0
timeout_seconds=15 wait_until 30 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || report_fault "an answer" "$result"
assert_equal "the rows" "1 2" "$result"
