#!/usr/bin/env bash
# Trigger: after the cutover, a migration adds a column with a CHECK whose function calls another function without its schema.
# Promise: additive DDL keeps the move correct; abort restores the old layout.
# Expected: 0A000, or abort finishes with the later write. Actual: the first write stops the reverse stream, and abort never finishes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move
qualifier=''; has_trigger || qualifier=public.
run_refusable_on_both "BEGIN" \
    "CREATE FUNCTION remove_spaces(value text) RETURNS text LANGUAGE sql IMMUTABLE AS \$\$ SELECT replace(value, ' ', '') \$\$" \
    "CREATE FUNCTION is_iban(value text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE STRICT
        AS \$\$ BEGIN RETURN length(${qualifier}remove_spaces(value)) >= 15; END \$\$" \
    "ALTER TABLE orders ADD COLUMN iban text CHECK (is_iban(iban))" "COMMIT"
run_on_both "INSERT INTO orders VALUES (1, 1, 'XX00 1111 2222 3333 44')"
timeout_seconds=30 assert_pgrekey reshard abort
assert_same_result "orders" "SELECT * FROM orders"
