#!/usr/bin/env bash
# Trigger: during a move, one migration deletes a duplicate row and then creates a unique index.
# Promise: errors are PostgreSQL's own; a follower row causes no unique violation.
# Expected: success as in PostgreSQL, or 0A000. Actual: 23505 for the deleted row's follower row, in every attempt.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server <<<"CREATE TABLE orders (id bigint, customer_id bigint, tenant_id bigint, number text, PRIMARY KEY (id, customer_id, tenant_id))"
run_on_both "INSERT INTO orders VALUES (1, 1, 1, 'A-1'), (2, 1, 1, 'A-1')"
if has_trigger; then start_move; fi
run_refusable_on_both "BEGIN" "DELETE FROM orders WHERE id = 2" "CREATE UNIQUE INDEX orders_number ON orders (customer_id, tenant_id, number)" "COMMIT"
assert_same_result "orders" "SELECT * FROM orders"
