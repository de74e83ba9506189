#!/usr/bin/env bash
# An attached target fails over to an asynchronous standby that lacks the cutover's commits. The application wrote nothing meanwhile.
# Expected: the routers serve the rows again. Actual: the ranges are closed in both layouts, and status reports no problem.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1 wal_keep_size=48MB; start_standby 2 1
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id)); INSERT INTO invoices VALUES (1, 1, 100)"
start_move --target "$(format_shard_dsn 1 2)" "${attach_flags[@]}"
wait_for_replay() { dsn=${admin_dsns[1]} wait_until 20 is_sql_true "SELECT replay_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication WHERE application_name = 'server2'" || fail_setup "server 2 lags"; }
[[ ${WITHOUT_TRIGGER:-} ]] || { wait_for_replay; stop_server 2 fast; }
assert_pgrekey reshard cutover
[[ ! ${WITHOUT_TRIGGER:-} ]] || { wait_for_replay; stop_server 2 fast; }
stop_server 1 immediate
start_stopped_server 2
sleep 1.1
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
wait_until 25 is_sql_true "SELECT total = 100 FROM invoices WHERE tenant_id = 1" || report_fault "total 100" "$result; blocked reason: $(get_move_status .blocked_reason)"
