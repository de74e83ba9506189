#!/usr/bin/env bash
# Trigger: an attached shard restarts twice, and is then replaced by an earlier copy of its stopped data directory while the controllers are suspended.
# Expected: the restarts count as no loss. The copy serves only with the other shard's reference rows. Actual: it serves its outdated ones.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
rate_query="SELECT rate FROM invoices, currencies WHERE customer_id = 1"
start_server 0; start_server 1
attach_flags+=(--reference-table currencies)
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); CREATE TABLE currencies (code text PRIMARY KEY, rate integer)"
run_sql "INSERT INTO invoices VALUES (1), (2)" "INSERT INTO currencies VALUES ('EUR', 1)"
for mode in immediate fast; do
    wait_for_probes 1; stop_server 1 $mode
    [[ $mode != fast ]] || cp -a "$(get_data_directory 1)" "$work_directory/copy"
    start_stopped_server 1
    wait_until 20 try_sql "$rate_query" || report_fault "an answer after a restart" "$result"
done
! grep -rqs --include='*.log' 'as after a restore' "$PGREKEY_DATA_DIR" || report_fault "no recorded loss after a restart" "a recorded loss"
run_sql "UPDATE currencies SET rate = 2"
wait_for_probes 1
for pid in $(get_cluster_status '.controllers[].pid'); do suspend_process "$pid"; done
stop_server 1 immediate
rm -rf "$(get_data_directory 1)"; mv "$work_directory/copy" "$(get_data_directory 1)"
start_stopped_server 1
! timeout_seconds=1 wait_until 2 try_sql "$rate_query" || report_fault "no answer before the repair" "the rate $result"
resume_processes
wait_until 30 try_sql "$rate_query" || report_fault "an answer after the repair" "$result"
assert_equal "the rate" 2 "$result"
