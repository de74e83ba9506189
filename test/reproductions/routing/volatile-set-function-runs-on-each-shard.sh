#!/usr/bin/env bash
# An UPDATE of all invoices takes one batch number from a volatile function in FROM that is declared RETURNS TABLE.
# Promise: guarantees.md "Differences from one server"; sql.md "Reads on several shards".
# Expected: one number in all rows, or a refusal. Actual: each shard calls the function, and stores another number.
# WITHOUT_TRIGGER=1 declares the function with an OUT parameter, and the UPDATE is refused.
. "$(dirname "$0")/../lib.sh"
signature="() RETURNS TABLE (batch_id bigint)"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || signature="(OUT batch_id bigint)"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, batch_id bigint);
CREATE SEQUENCE batch_ids;
CREATE FUNCTION allocate_batch$signature LANGUAGE sql VOLATILE AS 'SELECT nextval(''batch_ids'')';
SQL
run_sql "INSERT INTO invoices VALUES (1), (2)"
run_refusable_sql "UPDATE invoices SET batch_id = batch.batch_id FROM allocate_batch() AS batch"
assert_sql "distinct batch numbers" 1 "SELECT count(DISTINCT batch_id) FROM invoices"
echo "as expected"
