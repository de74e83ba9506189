#!/usr/bin/env bash
# Trigger: synchronous_standby_names has two standbys and not the primary, and the DSN omits one. That one first connects while the controllers
# are suspended. The listed standby is promoted for a drill, and the primary acknowledges a row and is stopped.
# WITHOUT_TRIGGER=1 also names the primary in synchronous_standby_names.
# Expected: the leader waits for the primary, and the routers return the row. Actual: they follow the promoted server, which lacks it.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 2 0
set_synchronous_standbys "ANY 1 (${WITHOUT_TRIGGER:+server0, }server1, server2)" 0 2
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 2)"
run_sql "INSERT INTO invoices VALUES (1)"
for pid in $(get_cluster_status '.controllers[].pid'); do suspend_process "$pid"; done
start_standby 1 0
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"; set_synchronous_standbys "" 2
run_sql "INSERT INTO invoices VALUES (2)"
stop_server 0 fast
resume_processes
wait_until 30 grep -rqsE --include='*.log' 'a promoted server can lack commits|primary of an attached shard changed' "$PGREKEY_DATA_DIR" || true
start_stopped_server 0
wait_for_synchronous_standby 0
timeout_seconds=15 wait_until 30 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || report_fault "an answer" "$result"
assert_equal "the rows" "1 2" "$result"
