#!/usr/bin/env bash
# Trigger: after `reshard start`, a migration adds moddatetime for a timestamp(0) column. It stores microseconds.
# Expected: a refusal, or an updated row has the same time after `reshard rollback`. Actual: the reverse stream rounds the time.
# WITHOUT_TRIGGER=1 gives the column no precision.
. "$(dirname "$0")/../lib.sh"
column_type='timestamp(0)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || column_type=timestamp
start_cluster --shards 1 <<SQL
CREATE EXTENSION moddatetime;
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, status text, updated_at $column_type, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices VALUES (1, 1, 'open');
SQL
start_move --shards 1
run_refusable_sql "CREATE TRIGGER set_updated_at BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at)"
run_refusable_pgrekey reshard cutover
run_refusable_sql "UPDATE invoices SET status = 'sent' WHERE tenant_id = 1 RETURNING updated_at"
acknowledged_time=$result
assert_pgrekey reshard rollback
assert_sql updated_at "$acknowledged_time" "SELECT updated_at FROM invoices WHERE customer_id = 1"
