#!/usr/bin/env bash
# Trigger: after a cutover, `abort` finishes. The attached old shard then fails over to an asynchronous standby that lacks the abort's commits.
# The application wrote nothing meanwhile, so the standby has every row. In the control it has those commits too.
# Promise: the changelog of 0.3.0 fixes "No layout served the ranges whose cut an asynchronous failover had lost".
# Expected: the routers serve the rows again, at the latest after `cluster attach` and `reshard abort` are repeated.
# Actual: the shard's ranges stay closed, although both commands succeed. The repair runs only while a move is in phase streaming.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 wal_keep_size=48MB; start_standby 1 0
mover_dsns[0]=$(format_shard_dsn 0 1)
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id)); INSERT INTO invoices VALUES (1, 1, 100)"
run_move --shards 1
stop_standby() {
    dsn=${admin_dsns[0]} wait_until 20 is_sql_true "SELECT replay_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication WHERE application_name = 'server1'" || fail_setup "server 1 lags"
    stop_server 1 fast
}
[[ ${WITHOUT_TRIGGER:-} ]] || stop_standby
assert_pgrekey reshard abort
[[ ! ${WITHOUT_TRIGGER:-} ]] || stop_standby
stop_server 0 immediate; start_stopped_server 1; sleep 1.1
dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
is_served() { timeout_seconds=4 is_sql_true "SELECT total = 100 FROM invoices WHERE customer_id = 1"; }
wait_until 8 is_served && exit
assert_pgrekey cluster attach "${attach_flags[@]}" --shard "${mover_dsns[0]}"; assert_pgrekey reshard abort
wait_until 8 is_served || report_fault "total 100" "$result"
