#!/usr/bin/env bash
# Trigger: a view has `ARRAY[]::label[]`, a migration renames that enum, and a later move has cut half of its ranges. pg_depend has no row
# for the type of an empty array, so the recorded SQL stays valid with the former name. WITHOUT_TRIGGER=1 writes the array as '{}'.
# Expected: the view works. Actual: between cuts the router sends the recorded SQL, and each read fails with 42704.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
timeout_seconds=120 empty_array="'{}'"
if has_trigger; then empty_array='ARRAY[]'; fi
start_cluster --shards 1 <<SQL
CREATE TYPE label AS ENUM ('urgent', 'disputed');
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, label label, PRIMARY KEY (customer_id, tenant_id));
CREATE VIEW tenant_labels AS SELECT tenant_id, coalesce(array_agg(label), $empty_array::label[]) AS labels FROM invoices GROUP BY tenant_id;
INSERT INTO invoices SELECT 1, generate_series(1, 40);
SQL
run_sql "ALTER TYPE label RENAME TO invoice_label"
start_move
assert_pgrekey reshard cutover --percent 50
assert_sql "the count between cuts" 40 "SELECT count(labels) FROM tenant_labels"
