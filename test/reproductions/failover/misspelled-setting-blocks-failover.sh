#!/usr/bin/env bash
# Trigger: a misspelled name in `postgres.settings` (work_men), applied as operations.md says: edit the file, restart the agents.
# Nothing reports it, and every replica stays ready. Later one primary crashes.
# Expected: the agent refuses the file, or the shard takes writes again. Actual: PostgreSQL ignores a configuration file with an
# unknown name, so no standby ever detaches, the election never ends, and the shard has no primary.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
setting_name=work_men; [[ ! ${WITHOUT_TRIGGER:-} ]] || setting_name=work_mem
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
write_configuration "$setting_name: 8MB"
for host in host0 host1 host2; do
    stop_nodes $host; start_node $host
    if ! wait_until 15 is_cluster_ready || ! is_cluster_status 'all(.shards[].replicas[]; .error | not)'; then
        [[ ! ${WITHOUT_TRIGGER:-} ]] || fail_setup "$host is not ready"
        result="$host reports the setting: $(tail -n 1 "$work_directory/$host.log")"; accept_refusal
    fi
done
postmaster_pid=$(get_replica_field primary pid)
kill -KILL "$postmaster_pid"
timeout_seconds=5 wait_until 30 try_sql "INSERT INTO invoices VALUES (2) ON CONFLICT DO NOTHING" ||
    report_fault "a write within 30 s of the primary's crash" "$result; is_electing $(get_cluster_status '.shards[0].is_electing')"
