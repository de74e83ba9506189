#!/usr/bin/env bash
# Trigger: one router loses its links to the controllers, but not to the shards. A migration through the other router then adds a column.
# 12 s later an UPDATE through the first router sets the new column and moves the row to another shard. Needs root.
# Expected: priority 5, or an error. Actual: UPDATE 1, and the row has the column's default.
# WITHOUT_TRIGGER=1 keeps the links.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/machines.bash"
create_machines 1
start_deployment --shards 2 --replicas 1 <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); INSERT INTO orders VALUES (1)"
isolated_dsn=$(get_cluster_status '.routers[1].dsn')
dsn=$isolated_dsn wait_until 15 try_sql "SELECT count(*) FROM orders" || fail_setup "router2 does not answer: $result"
if has_trigger; then for controller in controller{1..3}; do drop_packets client2 "$controller"; done; fi
run_refusable_sql "ALTER TABLE orders ADD COLUMN priority int NOT NULL DEFAULT 0"
sleep 12
dsn=$isolated_dsn try_sql "UPDATE orders SET customer_id = 2, priority = 5 WHERE customer_id = 1" || accept_refusal
assert_sql "customer_id and priority" "2|5" "SELECT customer_id, priority FROM orders"
