#!/usr/bin/env bash
# Trigger: an attached shard has two quorum standbys with one application_name and client_addr, and its DSN
# lists one of them. While the controllers are suspended, the listed standby is promoted
# for a drill, and the primary acknowledges a row. The primary is restarting when the controllers resume.
# Expected: the routers return that row. Actual: they follow the drill's server. WITHOUT_TRIGGER=1 uses distinct names.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0; start_standby 2 0
standby_names="ANY 1 (server2, server1)"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    standby_names="ANY 1 (server2)"
    stop_server 1 fast; sed -i 's/application_name=server1/application_name=server2/' "$(get_data_directory 1)/postgresql.auto.conf"; start_stopped_server 1
fi
set_synchronous_standbys "$standby_names" 0 1 2
dsn=${admin_dsns[0]} wait_until 30 is_sql_true "SELECT count(*) = 2 AND min(reply_time) > max(backend_start)
    FROM pg_stat_replication, pg_logical_emit_message(true, 'test', '') WHERE sync_state = 'quorum'" || fail_setup "the standbys do not reply"
attach_shard_dsns "$(format_shard_dsn 0 2)"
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
