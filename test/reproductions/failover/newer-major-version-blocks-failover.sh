#!/usr/bin/env bash
# Trigger: the shards run an older major version, $OLDER_POSTGRES_BIN (default: the oldest Debian installation). PostgreSQL 18 is
# installed beside it, which agents without `postgres.bin_directory` prefer, and the agents restart. Later one primary crashes.
# Expected: the agent refuses to start, reports the mismatch, or keeps the instances' version. Actual: every replica is shown as ready, but
# the agent has written settings of version 18, so no standby can reload or start, and the shard stays without a primary.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
agent_bin_directory=${OLDER_POSTGRES_BIN:-$(printf '%s\n' /usr/lib/postgresql/1[567]/bin | head -n 1)}
[[ -x $agent_bin_directory/initdb ]] || fail_setup "OLDER_POSTGRES_BIN must name the programs of PostgreSQL 15, 16 or 17"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
[[ ${WITHOUT_TRIGGER:-} ]] || sed -i /bin_directory/d "$PGREKEY_CONFIG" # The search now finds $POSTGRES_BIN.
for host in host0 host1 host2; do
    stop_nodes $host; start_node $host
    if ! wait_until 15 is_cluster_ready || ! is_cluster_status 'all(.shards[].replicas[]; .error | not)'; then
        [[ ! ${WITHOUT_TRIGGER:-} ]] || fail_setup "$host is not ready"
        result="$host reports the version: $(tail -n 1 "$work_directory/$host.log")"; accept_refusal
    fi
done
postmaster_pid=$(get_replica_field primary pid)
kill -KILL "$postmaster_pid"
timeout_seconds=5 wait_until 30 try_sql "INSERT INTO invoices VALUES (1) ON CONFLICT DO NOTHING" ||
    report_fault "a write within 30 s of the primary's crash" "$result; is_electing $(get_cluster_status '.shards[0].is_electing')"
