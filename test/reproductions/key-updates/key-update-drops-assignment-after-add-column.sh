#!/usr/bin/env bash
# Trigger: an UPDATE that moves a row to another shard and sets a new column waits for the lock of the migration that adds the column.
# Promise: an acknowledged write took effect.
# Expected: priority 5, or an error. Actual: UPDATE 1, and the row has the column's default.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server <<<"CREATE TABLE orders (id bigint, customer_id bigint, tenant_id bigint, PRIMARY KEY (id, customer_id))"
run_on_both "INSERT INTO orders VALUES (7, 1, 1)"
run_scenario() { # CLIENT_PREFIX DSN
    open_client "$1_migration" "$2"; open_client "$1_writer" "$2"
    query_client "$1_migration" "BEGIN; ALTER TABLE orders ADD COLUMN priority int NOT NULL DEFAULT 0"
    has_trigger || query_client "$1_migration" "COMMIT; BEGIN"
    send_query "$1_writer" "UPDATE orders SET customer_id = 2, priority = 5 WHERE customer_id = 1 AND id = 7"
    sleep 0.5
    query_client "$1_migration" "COMMIT"
    read_client_or_accept_refusal "$1_writer"
}
run_scenario control "$control_dsn"
run_scenario router "$dsn"
assert_same_result "customer_id and priority" "SELECT customer_id, priority FROM orders"
