#!/usr/bin/env bash
# Trigger: shared_preload_libraries names a library that does not exist. The agents restart, and then `cluster restart`, as operations.md says.
# Expected: a refusal while every replica still runs. Actual: the agents accept it, and the first standby never starts again and takes base backups in a loop.
# WITHOUT_TRIGGER=1 spells the library correctly.
# shellcheck disable=SC2154 # lib.sh and deployment.bash assign the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
library=pg_stat_statement; [[ ! ${WITHOUT_TRIGGER:-} ]] || library=pg_stat_statements
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
write_configuration "shared_preload_libraries: $library"
for host in host0 host1 host2; do
    stop_nodes $host; start_node $host
    wait_until 15 is_cluster_ready && continue
    kill -0 "${node_pids[$host]}" && fail_setup "$host is not ready"
    result=$(tail -n 1 "$work_directory/$host.log"); accept_refusal
done
timeout_seconds=40 try_pgrekey cluster restart --timeout 20s && exit
wait_until 5 is_cluster_ready && accept_refusal
report_fault "a refusal while every replica runs" "$(cat "$work_directory"/host?.log | grep -c 'copying the primary') base backups; $result"
