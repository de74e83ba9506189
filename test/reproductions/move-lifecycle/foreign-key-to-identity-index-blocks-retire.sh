#!/usr/bin/env bash
# Trigger: during a move, a migration adds UNIQUE (id, old key, new key) to a table, and a foreign key to those columns.
# Promise: additive DDL keeps the move correct; retirement finishes and removes the identity index.
# Expected: retire finishes with the foreign key enforced. Actual: the foreign key depends on pgrekey_identity_*, and retire never finishes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server <<<"CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
run_on_both "INSERT INTO orders VALUES (1, 1, 1)"
add_lines() {
    run_refusable_on_both "BEGIN" "ALTER TABLE orders ADD UNIQUE (id, customer_id, tenant_id)" \
        "CREATE TABLE order_lines (id bigserial PRIMARY KEY, order_id bigint NOT NULL, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
            FOREIGN KEY (order_id, customer_id, tenant_id) REFERENCES orders (id, customer_id, tenant_id) ON DELETE CASCADE)" "COMMIT"
}
has_trigger || add_lines
start_move
if has_trigger; then add_lines; fi
run_on_both "INSERT INTO order_lines (order_id, customer_id, tenant_id) VALUES (1, 1, 1)"
assert_pgrekey reshard cutover
timeout_seconds=30 assert_pgrekey reshard retire --yes
run_on_both "DELETE FROM orders WHERE id = 1"
assert_same_result "count of order_lines" "SELECT count(*) FROM order_lines"
