#!/usr/bin/env bash
# Trigger: the administrator creates an operator directly on every shard, and its function reads a sharded table. After the router has reread
# the definitions, a migration uses that operator in ALTER COLUMN ... TYPE ... USING.
# Expected: each order has its product's id, or 0A000. Actual: the DDL commits, and the column is NULL on the shard without the product.
# WITHOUT_TRIGGER=1 calls the function by its name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE products (customer_id bigint PRIMARY KEY, id int, code text);
CREATE TABLE orders (customer_id bigint PRIMARY KEY, product text);
INSERT INTO products VALUES (1, 10, 'bolt');
INSERT INTO orders VALUES (1, 'bolt'), (2, 'bolt');
CREATE OR REPLACE FUNCTION find_product_id(product text) RETURNS int LANGUAGE sql STABLE AS 'SELECT 0';
SQL
function_header="CREATE OR REPLACE FUNCTION find_product_id(product text) RETURNS int LANGUAGE sql STABLE AS"
expression='find_product_id(product)'
if has_trigger; then expression='@# product'; fi
run_on_layout current "$function_header 'SELECT id FROM products WHERE code = product::text'" \
    "CREATE OPERATOR @# (RIGHTARG = text, FUNCTION = find_product_id)"
is_function_refused() { ! try_sql "SELECT find_product_id(product) FROM orders" && is_sql_refusal; }
wait_until 20 is_function_refused || fail_setup "the router did not refuse find_product_id within 20 s: $result"
run_refusable_sql "ALTER TABLE orders ALTER COLUMN product TYPE int USING $expression"
assert_sql "orders" "1|10 2|10" "SELECT customer_id, product FROM orders ORDER BY 1"
