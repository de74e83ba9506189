#!/usr/bin/env bash
# Trigger: a setting that needs no restart is changed as operations.md says: edit `postgres.settings`, restart the agents.
# Expected: all three replicas have it. Actual: only the primary does, although this one matters only on standbys.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
[[ ! ${WITHOUT_TRIGGER:-} ]] || write_configuration "max_standby_streaming_delay: 1s"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
write_configuration "max_standby_streaming_delay: 1s"
for host in host0 host1 host2; do stop_nodes $host; start_node $host; wait_until_cluster_ready; done
is_applied() {
    values=$(for dsn in $(get_cluster_status '.shards[0].replicas[].dsn'); do run_sql "SHOW max_standby_streaming_delay"; echo "$result"; done | paste -sd ' ')
    [[ $values == "1s 1s 1s" ]]
}
wait_until 10 is_applied || report_fault "max_standby_streaming_delay 1s 1s 1s" "$values"
