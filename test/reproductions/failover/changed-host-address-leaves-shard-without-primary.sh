#!/usr/bin/env bash
# Trigger: the operator changes the address of the primary's host in the configuration file, and restarts its agent, which leaves PostgreSQL
# running. The machine still has its former address, as when it gains a second one. The control restarts the agent with the same address.
# Promise: "A shard takes writes within 1 s of its primary's crash, and within 3 s of its silence"; otherwise an early refusal.
# Expected: a failover, or a restart of the instance on the new address. Actual: the map has the new address and the primary listens on the
# former one. No client reaches it, no election starts, and the replica is shown as ready.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
host=$(get_replica_field primary host)
stop_nodes "$host"
[[ ${WITHOUT_TRIGGER:-} ]] || sed -i "s/$network.2${host#host},/$network.29,/" "$PGREKEY_CONFIG"
start_node "$host"; sleep 3
stop_nodes router0; start_node router0
timeout_seconds=5 wait_until 20 try_sql "INSERT INTO invoices VALUES (2) ON CONFLICT DO NOTHING" ||
    report_fault "a write within 20 s" "$result; $(get_cluster_status '.shards[0] | "is_electing \(.is_electing) in term \(.term)"')"
