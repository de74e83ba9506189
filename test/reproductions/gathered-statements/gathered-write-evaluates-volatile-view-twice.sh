#!/usr/bin/env bash
# An UPDATE joins a view that chooses 5 of 1,000 rows at random.
# Promise: sql.md: PostgreSQL's own answer or a refusal ("In a gathered write: a volatile condition").
# Expected: 5 rows are updated. Actual: the view is evaluated twice, and only the rows of both samples, usually none, are updated.
# WITHOUT_TRIGGER=1 sends the view's query as a subquery.
. "$(dirname "$0")/../lib.sh"
query="SELECT id FROM invoices ORDER BY random() LIMIT 5" from_item=audit_sample
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || from_item="($query)"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id bigint, is_audited boolean, PRIMARY KEY (customer_id, id));
    CREATE VIEW audit_sample AS $query"
run_sql "INSERT INTO invoices SELECT id % 10, id FROM generate_series(1, 1000) AS id"
run_refusable_sql "UPDATE invoices SET is_audited = true FROM $from_item AS chosen WHERE chosen.id = invoices.id"
assert_sql "updated row count" 5 "SELECT count(*) FROM invoices WHERE is_audited"
echo "as expected"
