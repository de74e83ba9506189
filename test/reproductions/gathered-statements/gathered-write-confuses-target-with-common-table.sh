#!/usr/bin/env bash
# A DELETE has a common table with the name of its target, and a subquery that needs other shards.
# Promise: sql.md: PostgreSQL's own answer or a refusal. In PostgreSQL the target is always the table.
# Expected: the two void rows are deleted. Actual: DELETE 0, because the router takes the target's primary keys from the common table.
# WITHOUT_TRIGGER=1 gives the common table another name.
. "$(dirname "$0")/../lib.sh"
name=invoices
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || name=kept
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id bigint, status text, PRIMARY KEY (customer_id, id))"
run_sql "INSERT INTO invoices VALUES (1, 1, 'open'), (1, 2, 'void'), (2, 3, 'open'), (2, 4, 'void')"
run_refusable_sql "WITH $name AS (SELECT * FROM invoices WHERE status = 'open') DELETE FROM invoices WHERE id NOT IN (SELECT id FROM $name)"
assert_sql "remaining ids" "1 3" "SELECT id FROM invoices ORDER BY id"
echo "as expected"
