#!/usr/bin/env bash
# Trigger: max_connections is lowered from 300 to 200 as operations.md says: edit `postgres.settings`, restart the agents, `cluster restart`.
# Expected: every instance runs with 200, or a refusal while every replica still runs. Actual: the first standby of each shard never
# starts again and takes base backups in a loop, and the command times out. Any further restart of an instance loses that one too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
connection_count=200; [[ ! ${WITHOUT_TRIGGER:-} ]] || connection_count=400
write_configuration "max_connections: 300" # The default depends on the machine.
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
write_configuration "max_connections: $connection_count"
for host in host0 host1 host2; do
    stop_nodes $host; start_node $host
    wait_until 15 is_cluster_ready || { ! kill -0 "${node_pids[$host]}" && result=$(tail -n 1 "$work_directory/$host.log") && accept_refusal; } || fail_setup "$host is not ready"
done
if ! timeout_seconds=60 try_pgrekey cluster restart --timeout 25s; then
    wait_until 5 is_cluster_ready && accept_refusal
    report_fault "cluster restart to apply max_connections = $connection_count" \
        "$result; $(grep -h -m 1 -o 'FATAL.*insufficient.*' "$nodes_directory"/*/shards/*/postgres.log); $(cat "$work_directory"/host?.log | grep -c 'copying the primary') base backups"
fi
run_on_layout current "SHOW max_connections"
assert_equal max_connections $connection_count "$result"
