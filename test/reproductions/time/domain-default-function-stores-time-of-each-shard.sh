#!/usr/bin/env bash
# A migration adds a column of a domain whose default calls a STABLE function that returns now().
# Promise: sql.md "The current time". Expected: one time in all rows, or a refusal. Actual: each shard stores its own time.
# WITHOUT_TRIGGER=1 also names the function in the column's own DEFAULT.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE FUNCTION get_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN now(); END';
CREATE DOMAIN stamp AS timestamptz DEFAULT get_time();
SQL
run_sql "INSERT INTO orders VALUES (1), (2)"
default_clause=''
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || default_clause='DEFAULT get_time()'
run_refusable_sql "ALTER TABLE orders ADD created_at stamp $default_clause"
assert_sql "distinct times" 1 "SELECT count(DISTINCT created_at) FROM orders"
echo "as expected"
