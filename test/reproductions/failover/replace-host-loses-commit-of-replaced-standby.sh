#!/usr/bin/env bash
# Trigger: `replace-host` of a healthy standby's host while the primary's agent is stopped. The successor takes the old replica's vote,
# but the old one still acknowledges commits. For one INSERT it is the fastest standby. Then the primary's machine is lost, and is started
# with an empty disk, as cluster.md says. Only that one disk is lost.
# Promise: the old copy is deleted only when the new one has every commit.
# Expected: the acknowledged row. Actual: there is no failover although three standbys run; after the empty disk has voted, the election
# ignores the only copy of the row, and the old host's agent deletes that copy. If a probe has seen the commit, the election never ends instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
host_count=4
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
read -r primary_host primary_pid < <(get_cluster_status '.shards[0].replicas[] | select(.role == "primary") | "\(.host) \(.pid)"')
old_host=$(get_replica_field standby host)
[[ ${WITHOUT_TRIGGER:-} ]] || stop_nodes "$primary_host"
"$PGREKEY" cluster replace-host --host "$old_host" --to host3 &>"$work_directory/replace-host.log" &
wait_until 20 is_cluster_status 'any(.shards[0].replicas[]; .host == "host3")' || { result="the successor got no vote"; accept_refusal; }
sleep 2

receiver_pids=$(for pid in $(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").pid'); do pgrep -P "$pid" -f walreceiver; done)
open_client application "$dsn"
query_client application "INSERT INTO invoices VALUES (1)"
primary_pids=("$primary_pid" $(pgrep -P "$primary_pid") ${node_pids[$primary_host]:-})
for pid in $receiver_pids; do suspend_process "$pid"; done # The WAL of the next commit is still in transit to these two.
send_query application "INSERT INTO invoices VALUES (2)"
is_acknowledged=false; read -r -t 1 -u "${client_outputs[application]}" line && [[ $line == END_OF_RESULT ]] && is_acknowledged=true
{ kill -KILL "${primary_pids[@]}"; kill -TERM $receiver_pids; } &>/dev/null || true
resume_processes

query="SELECT count(*) FROM invoices WHERE customer_id = 2"
if ! timeout_seconds=3 wait_until 10 try_sql "$query"; then
    echo "no failover within 10 s"
    rm -rf "${nodes_directory:?}/$primary_host"; start_node "$primary_host"
    timeout_seconds=3 wait_until 25 try_sql "$query" || report_fault "a primary after the lost host has started with an empty disk" "$result"
fi
! $is_acknowledged || assert_equal "row count of the acknowledged INSERT" 1 "$result"
