#!/usr/bin/env bash
# Trigger: the only standby reconnects while its previous walsender still exists, as after a host reset. A failover follows later.
# Expected: the routers follow it. Actual: the shard stays unavailable, because UnlistedStandbyCount stays 1.
# WITHOUT_TRIGGER=1 lets the previous walsender exit immediately.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0
set_synchronous_standbys "ANY 1 (server0, server1)" 0 1
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1)"
run_sql "INSERT INTO invoices VALUES (1)"
dsn=${admin_dsns[0]} run_sql "SELECT pid FROM pg_stat_replication"
[[ ${WITHOUT_TRIGGER:-} ]] || suspend_process "$result"
stop_server 1 immediate; start_stopped_server 1
sleep 4
resume_processes
sleep 2
run_sql "INSERT INTO invoices VALUES (2)"
stop_server 0 immediate
sleep 2
dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"; set_synchronous_standbys "" 1
timeout_seconds=5 wait_until 20 try_sql "SELECT customer_id FROM invoices ORDER BY 1" || {
    grep -rhs --include='*.log' unlisted_standby_count "$PGREKEY_DATA_DIR" || true
    report_fault "an answer from the promoted standby within 20 s" "$result"
}
assert_equal "the rows" "1 2" "$result"
