#!/usr/bin/env bash
# Trigger: the failover of an attached shard promotes a standby that was stopped during a reference write, against attach.md#failover.
# The other standby is then rebuilt from it. Expected: the shard serves with the other shard's reference rows. Actual: it serves its outdated ones.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1 wal_keep_size=64MB
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES ($index);
        CREATE TABLE currencies (code text PRIMARY KEY, rate integer); INSERT INTO currencies VALUES ('EUR', 1)"
done
start_standby 2 1; start_standby 3 1; start_standby 4 0
set_synchronous_standbys "ANY 1 (server1, server2, server3)" 1 2 3; set_synchronous_standbys server4 0
wait_for_synchronous_standby 0; wait_for_synchronous_standby 1
run_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 1 --port "$(find_free_port)" --role web=WEB_PASSWORD \
    --reference-table currencies --shard "$(format_shard_dsn 0 4)" --shard "$(format_shard_dsn 1 2 3)"
dsn=$(get_cluster_status '.routers[0].dsn')
stop_server 2 fast
run_sql "UPDATE currencies SET rate = 2"
wait_for_probes 1
stop_server 1 immediate; stop_server 3 immediate
start_stopped_server 2
dsn=${admin_dsns[2]} wait_until 30 is_sql_true "SELECT pg_last_wal_receive_lsn() IS NOT NULL" || fail_setup "server 2 requests no WAL"
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
rm -rf "$(get_data_directory 3)"; start_standby 3 2
timeout_seconds=5 wait_until 30 try_sql "SELECT rate FROM invoices, currencies WHERE customer_id = 1" || report_fault "an answer" "$result"
assert_equal "the rate" 2 "$result"
