#!/usr/bin/env bash
# Trigger: two hosts lose power after the coordinator of a transfer has committed and before the other shard has. They return with each
# other's IP address, the configuration file is corrected, and the agent of the prepared shard starts first. A stale DNS entry has the same effect.
# Expected: both parts of the transfer.
# Actual: the resolver reads the decision at the coordinator's former address, where it finds its own shard and no decision, and rolls back its part.
# WITHOUT_TRIGGER=1 keeps the addresses.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/deployment.bash"
. "$(dirname "$0")/../support/prepared.bash"
host_count=2
start_deployment --shards 2 --replicas 1 <<<"$accounts_schema INSERT INTO accounts VALUES (1, 0), (2, 0);"
declare -A shard_dsns shard_hosts # By customer_id.
for shard_index in 0 1; do
    dsn=$(get_replica_field primary dsn $shard_index) run_sql "SELECT customer_id FROM accounts"
    shard_dsns[$result]=$(get_replica_field primary dsn $shard_index) shard_hosts[$result]=$(get_replica_field primary host $shard_index)
done
open_client writer "$dsn"
stop_nodes host0 host1
prepare_transfer "${shard_dsns[1]}" "${shard_dsns[2]}"
suspend_process "$participant_pid"
kill -CONT "$coordinator_pid"
dsn=${shard_dsns[1]} wait_until 10 is_sql_true "SELECT balance = -100 FROM accounts" || fail_setup "the shard of customer 1 did not commit"
kill -KILL "$participant_pid"; kill_postmasters
read_result writer; commit_result=$result # The router repeats the commit of the prepared part for 10 s, and then leaves it to the agents.

if has_trigger; then sed -i "/host0/s/$network.20/$network.21/; /host1/s/$network.21/$network.20/" "$PGREKEY_CONFIG"; fi
start_node "${shard_hosts[2]}"
sleep 6
start_node "${shard_hosts[1]}"
wait_until_cluster_ready
has_both_parts() { try_sql "SELECT balance FROM accounts ORDER BY customer_id" && [[ $result == '-100 100' ]]; }
wait_until 15 has_both_parts || report_fault "the balances -100 100" "$result; the writer got $commit_result"
