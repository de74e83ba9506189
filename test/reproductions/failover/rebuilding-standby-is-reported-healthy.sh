#!/usr/bin/env bash
# Needs root and tc.
# Trigger: a standby is cut off until the primary has removed its WAL, and is then rebuilt over a link of 8 Mbit/s.
# Expected: the shard is not "healthy" and has a notice while it has only one usable standby.
# Actual: it is "healthy" without a notice for the whole base backup, because the backup's WAL sender counts as a standby.
# WITHOUT_TRIGGER=1 also deletes the standby's data, so that no old postmaster answers during the same base backup.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/machines.bash"
. "$(dirname "$0")/../support/common.bash"
create_machines 3 "wal_keep_size: 0, max_slot_wal_keep_size: 32MB, max_wal_size: 64MB"
start_deployment --shards 1 <<<"CREATE TABLE orders (customer_id bigint, id bigint)"
read_primary
standby_host=$(get_cluster_status 'first(.shards[0].replicas[] | select(.role == "standby").host)')
data_directory=$(get_cluster_status ".shards[0].replicas[] | select(.host == \"$standby_host\").data_directory")

drop_packets "$standby_host"
run_sql "INSERT INTO orders VALUES (1, 1)"
for _ in {1..8}; do dsn=$primary_dsn run_sql "SELECT pg_logical_emit_message(true, 'test', 'x')" "SELECT pg_switch_wal()" CHECKPOINT; done
dsn=$primary_dsn is_sql_true "SELECT count(*) > 0 FROM pg_replication_slots WHERE wal_status = 'lost'" || fail_setup "the primary retains the standby's WAL"
if ! has_trigger; then kill_machine_processes "$standby_host"; rm -rf "$data_directory"; start_node "$standby_host"; fi
run_on switch tc qdisc add dev "$standby_host" root tbf rate 8mbit burst 32k latency 50ms
copy_count=$(grep -c 'copying the primary' "$log_directory/$standby_host.log" || true)
heal_network
has_new_copy() { (($(grep -c 'copying the primary' "$log_directory/$standby_host.log") > copy_count)); }
wait_until 45 has_new_copy || fail_setup "no base backup began: $(tail -n 2 "$log_directory/$standby_host.log")"

sleep 8 # The leader probes each second.
for _ in {1..5}; do
    status=$("$PGREKEY" cluster status --json)
    [[ $(jq ".shards[0].replicas[] | select(.host == \"$standby_host\").is_ready" <<<"$status") == false ]] || fail_setup "the base backup ended too early"
    health=$(jq -c '.health | {state: .shards[0].state, notices}' <<<"$status")
    [[ $(jq '.state != "healthy" and (.notices | length > 0)' <<<"$health") == false ]] || exit_with 0 "$health"
    sleep 1
done
report_fault "a degraded shard and a notice during the base backup on $standby_host" "$health"
