#!/usr/bin/env bash
# An INSERT ... SELECT groups by ROLLUP of the label of a string constant, which is therefore NULL in the row of the total.
# Promise: sql.md: PostgreSQL's own answer or a refusal. Expected: NULL in that row. Actual: the constant.
# WITHOUT_TRIGGER=1 gives the constant a cast.
. "$(dirname "$0")/../lib.sh"
constant="'open'"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || constant="'open'::text"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); CREATE TABLE totals (customer_id bigint, label text, row_count bigint)"
run_sql "INSERT INTO invoices VALUES (1), (2)"
run_refusable_sql "INSERT INTO totals SELECT 1, $constant AS label, count(*) FROM invoices GROUP BY ROLLUP (label)"
assert_sql labels "open total" "SELECT coalesce(label, 'total') FROM totals ORDER BY 1"
echo "as expected"
