#!/usr/bin/env bash
# Trigger: the failover of an attached shard promotes its synchronous standby, while a listed asynchronous one has WAL that no commit waited for.
# Expected: the shard serves, although another shard is down. Actual: it counts as restored, and its repair waits for that shard.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1 wal_keep_size=64MB
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES ($index)"
done
start_standby 2 1; start_standby 3 1; start_standby 4 0
set_synchronous_standbys "ANY 1 (server1, server2)" 1 2; set_synchronous_standbys server4 0
wait_for_synchronous_standby 0; wait_for_synchronous_standby 1
attach_shard_dsns "$(format_shard_dsn 0 4)" "$(format_shard_dsn 1 2 3)"
assert_sql "the customer" 1 "SELECT customer_id FROM invoices WHERE customer_id = 1"
wait_for_probes 2; wait_for_probes 1; wait_for_probes 3
# Server 2 falls behind without a restart, which would itself cause a repair.
dsn=${admin_dsns[2]} run_sql "ALTER SYSTEM SET primary_conninfo = ''" "SELECT pg_reload_conf()"
dsn=${admin_dsns[2]} wait_until 20 is_sql_true "SELECT count(*) = 0 FROM pg_stat_wal_receiver" || fail_setup "server 2 still receives WAL"
dsn=${admin_dsns[1]} run_sql "SET synchronous_commit = local" "CREATE SCHEMA unacknowledged" "SELECT pg_current_wal_flush_lsn()"
dsn=${admin_dsns[3]} wait_until 20 is_sql_true "SELECT pg_last_wal_receive_lsn() >= '$result'" || fail_setup "server 3 receives no WAL"
wait_for_probes 3
stop_server 1 immediate; stop_server 0 fast
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
rm -rf "$(get_data_directory 1)"; start_standby 1 2
timeout_seconds=5 wait_until 20 try_sql "SELECT customer_id FROM invoices WHERE customer_id = 1" || report_fault "an answer" "$result"
assert_equal "the customer" 1 "$result"
