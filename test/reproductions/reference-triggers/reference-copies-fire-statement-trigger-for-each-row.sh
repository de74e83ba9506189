#!/usr/bin/env bash
# A statement trigger of a reference table increments a column of a sharded table. One UPDATE changes three reference rows.
# Promise: sql.md "Reference tables" and "Writes". Expected: version 1 on every shard, or a refusal. Actual: 1 on the first shard, and 3 on the other.
# WITHOUT_TRIGGER=1 changes one reference row.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table plans --assume-colocated increment_version <<'SQL'
CREATE TABLE plans (id int PRIMARY KEY, price int);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, price_list_version int DEFAULT 0);
CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN UPDATE customers SET price_list_version = price_list_version + 1; RETURN NULL; END';
CREATE TRIGGER increment_version AFTER UPDATE ON plans EXECUTE FUNCTION increment_version();
SQL
run_sql "INSERT INTO plans VALUES (1, 10), (2, 20), (3, 30)" "INSERT INTO customers VALUES (1), (2)"
condition=true
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || condition="id = 1"
run_refusable_sql "UPDATE plans SET price = price + 1 WHERE $condition"
assert_sql "versions" "1 1" "SELECT price_list_version FROM customers ORDER BY customer_id"
echo "as expected"
