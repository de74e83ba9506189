#!/usr/bin/env bash
# Trigger: moddatetime maintains a timestamp(0) column. It ignores the column's precision and stores microseconds, but the stream applies it.
# After the cutover, a client updates a row and keeps the returned time as the row's version.
# Expected: the plan refuses the column, or the row has that time after `reshard rollback`.
# Actual: the time is rounded to the second, so the client's next conditional update matches no row.
. "$(dirname "$0")/../lib.sh"
column_type='timestamp(0)'
[[ ${WITHOUT_TRIGGER:-} ]] && column_type=timestamp
start_cluster --shards 1 <<SQL
CREATE EXTENSION moddatetime;
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, status text, updated_at $column_type DEFAULT now(), PRIMARY KEY (customer_id, tenant_id));
CREATE TRIGGER set_updated_at BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 'open')"
run_move --shards 1
run_refusable_sql "UPDATE invoices SET status = 'sent' WHERE tenant_id = 1 RETURNING updated_at"
acknowledged_time=$result
assert_pgrekey reshard rollback
assert_sql updated_at "$acknowledged_time" "SELECT updated_at FROM invoices WHERE customer_id = 1"
