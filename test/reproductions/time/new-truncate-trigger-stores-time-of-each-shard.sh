#!/usr/bin/env bash
# One transaction creates a TRUNCATE trigger that stores now() in the rows of another sharded table, and fires it.
# Promise: sql.md "The current time". Expected: one value in all rows. Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 commits before the TRUNCATE.
. "$(dirname "$0")/../lib.sh"
separator=''; [[ ! ${WITHOUT_TRIGGER:-} ]] || separator='COMMIT; BEGIN;'
start_cluster <<'SQL'
CREATE TABLE customers (customer_id bigint PRIMARY KEY, reset_at timestamptz);
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
INSERT INTO customers VALUES (1), (2);
SQL
run_sql BEGIN "SET LOCAL pgrekey.assume_colocated = 'record_reset'" \
    "CREATE FUNCTION record_reset() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE customers SET reset_at = now(); RETURN NULL; END'" \
    "CREATE TRIGGER record_reset AFTER TRUNCATE ON invoices EXECUTE FUNCTION record_reset()" "$separator TRUNCATE invoices" COMMIT
assert_sql "distinct times" 1 "SELECT count(DISTINCT reset_at) FROM customers"
