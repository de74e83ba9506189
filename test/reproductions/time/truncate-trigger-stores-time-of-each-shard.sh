#!/usr/bin/env bash
# A TRUNCATE trigger stores now() in the rows of another sharded table.
# Promise: sql.md "The current time". Expected: one value in all rows. Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 stores a constant.
. "$(dirname "$0")/../lib.sh"
value='now()'; [[ ! ${WITHOUT_TRIGGER:-} ]] || value='to_timestamp(0)'
start_cluster --assume-colocated record_reset <<SQL
CREATE TABLE customers (customer_id bigint PRIMARY KEY, reset_at timestamptz);
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE FUNCTION record_reset() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE customers SET reset_at = $value; RETURN NULL; END';
CREATE TRIGGER record_reset AFTER TRUNCATE ON invoices EXECUTE FUNCTION record_reset();
INSERT INTO customers VALUES (1), (2);
SQL
run_sql "TRUNCATE invoices"
assert_sql "distinct times" 1 "SELECT count(DISTINCT reset_at) FROM customers"
