#!/usr/bin/env bash
# Trigger: ALTER COLUMN ... TYPE ... USING f(column), where f reads a table that is on one shard. No move and no fault.
# Promise: PostgreSQL's answer or a refusal.
# Expected: each order has its product's id, or 0A000. Actual: the DDL commits, and the column is NULL on every other shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
flags=(); has_trigger || flags=(--reference-table products)
start_cluster_and_control_server "${flags[@]}" <<'SQL'
CREATE TABLE products (id int PRIMARY KEY, code text UNIQUE);
CREATE TABLE orders (customer_id bigint PRIMARY KEY, tenant_id bigint, product text);
SQL
run_on_both "INSERT INTO products VALUES (10, 'bolt'), (20, 'nut')" "INSERT INTO orders VALUES (1, 1, 'bolt'), (2, 1, 'nut')"
run_refusable_on_both "BEGIN" \
    "CREATE FUNCTION find_product_id(product_code text) RETURNS int LANGUAGE sql STABLE AS 'SELECT id FROM products WHERE code = product_code'" \
    "ALTER TABLE orders ALTER COLUMN product TYPE int USING find_product_id(product)" "DROP FUNCTION find_product_id" "COMMIT"
assert_same_result "orders" "SELECT customer_id, product FROM orders ORDER BY 1"
