#!/usr/bin/env bash
# Trigger: a consumer's slot on a managed primary lacks failover = true. The operator runs `switchover`, `restart` and `replace-host`.
# Expected: each is refused and names the slot, until --ignore-slot names it too. Actual: the switchover succeeds, and the slot is gone.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/consumer.bash"
start_cluster --shards 1 --replicas 2 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
primary_host=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')
run_on_layout current "SELECT pg_create_logical_replication_slot('warehouse', 'test_decoding')"
for command in switchover restart replace-host; do assert_slot_refusal cluster $command --host "$primary_host"; done
assert_pgrekey cluster switchover --host "$primary_host" --ignore-slot warehouse
