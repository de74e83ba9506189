#!/usr/bin/env bash
# Trigger: two hosts reboot and get each other's IP address. The configuration file is corrected on every machine, and one agent
# starts before the other. A stale DNS entry has the same effect. The shards have one replica, each on its host's first port.
# Expected: the row, or an error. Actual: no request names its shard, so the other shard's instance answers "no row".
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
host_count=2
start_deployment --shards 2 --replicas 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES (1), (2)"
stop_nodes host0 host1; kill_postmasters; sleep 1
[[ ${WITHOUT_TRIGGER:-} ]] || sed -i "/host0/s/$network.20/$network.21/; /host1/s/$network.21/$network.20/" "$PGREKEY_CONFIG"
start_node host0
sleep 3
for customer_id in 1 2; do
    timeout_seconds=12 try_sql "SELECT count(*) FROM invoices WHERE customer_id = $customer_id" || continue
    assert_equal "row count of customer $customer_id" 1 "$result"
done
