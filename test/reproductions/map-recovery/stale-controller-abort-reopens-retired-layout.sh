#!/usr/bin/env bash
# Trigger: one controller is down during the cutover and the retirement. Later the other two lose their disks, and the operator follows
# operations.md: --force-new-cluster, then a restart of the agents and the router. The routers serve nothing, and `reshard status`
# shows a blocked move and advises `reshard abort`, and after that `reshard cleanup`.
# Promise: retired shards are closed permanently.
# Expected: the writes after the retirement, or an error. Actual: abort reopens the retired shard although it has seen a later map,
# the router serves its old rows, and cleanup deletes the only copies of the later writes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n, 0 FROM generate_series(1, 100) n;
SQL
start_move --shards 1
[[ ${WITHOUT_TRIGGER:-} ]] || stop_nodes controller2
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
run_sql "UPDATE invoices SET amount = 1" "INSERT INTO invoices VALUES (101, 101, 1)"
sleep 1
continue_from_controller2
wait_until 20 is_cluster_ready || true
if timeout_seconds=20 try_pgrekey reshard abort; then try_pgrekey reshard cleanup --yes || true; fi
timeout_seconds=15 try_sql "SELECT count(*), sum(amount) FROM invoices" || { [[ ! ${WITHOUT_TRIGGER:-} ]] && accept_refusal; }
assert_equal "row count and sum" "101|101" "$result"
