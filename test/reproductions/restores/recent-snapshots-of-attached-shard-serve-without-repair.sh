#!/usr/bin/env bash
# Trigger: the primary of an attached shard crashes beside its running standby. Then both are restored from snapshots that are newer than the last probe.
# Expected: the crash needs no repair. The snapshots serve only with the other shard's reference rows. Actual: they serve their outdated ones.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
. "$(dirname "$0")/../support/snapshots.bash"
assert_rate() { # EXPECTED
    timeout_seconds=5 wait_until 30 try_sql "SELECT rate FROM invoices, currencies WHERE customer_id = 1" || report_fault "an answer" "$result"
    assert_equal "the rate" "$1" "$result"
}
start_server 0; start_server 1
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES ($index);
        CREATE TABLE currencies (code text PRIMARY KEY, rate integer); INSERT INTO currencies VALUES ('EUR', 1)"
done
start_standby 2 1
dsn=${admin_dsns[2]} run_sql "ALTER SYSTEM SET wal_retrieve_retry_interval = '100ms'"
set_synchronous_standbys server2 1 2
wait_for_synchronous_standby 1
run_refusable_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 1 --port "$(find_free_port)" --role web=WEB_PASSWORD \
    --allow-asynchronous-failover --reference-table currencies --shard "$(format_shard_dsn 0)" --shard "$(format_shard_dsn 1 2)"
dsn=$(get_cluster_status '.routers[0].dsn')
for mode in immediate fast; do
    wait_for_probes 2; wait_for_probes 1
    stop_server 1 $mode; start_stopped_server 1
    assert_rate 1
done
! has_logged 'needs a repair' || report_fault "no repair beside a running standby" "a repair"
wait_for_probes 2; wait_for_probes 1
data_directories=("$(get_data_directory 1)" "$(get_data_directory 2)") agent_pids=()
take_snapshots
run_sql "UPDATE currencies SET rate = 2"
for index in 1 2; do
    stop_server $index immediate
    rm -rf "$(get_data_directory $index)"; mv "$work_directory/copy$((index - 1))" "$(get_data_directory $index)"
done
start_stopped_server 1; start_stopped_server 2
resume_processes
assert_rate 2
