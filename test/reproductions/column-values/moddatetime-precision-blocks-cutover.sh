#!/usr/bin/env bash
# Trigger: moddatetime maintains a timestamptz(3) column. It ignores the column's precision and stores microseconds.
# The copy and the stream apply the precision, so every row that has ever been updated differs between the layouts.
# Expected: the plan refuses the column, or `reshard cutover` finishes, at the latest after a `resync`, and the row keeps its time.
# Actual: the plan accepts. Every verification reports that the rows differ, and `resync` does not change that.
. "$(dirname "$0")/../lib.sh"
column_type='timestamptz(3)'
[[ ${WITHOUT_TRIGGER:-} ]] && column_type=timestamptz
start_cluster --shards 1 <<SQL
CREATE EXTENSION moddatetime;
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, status text, updated_at $column_type DEFAULT now(),
    PRIMARY KEY (customer_id, tenant_id, id));
CREATE TRIGGER set_updated_at BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION moddatetime(updated_at);
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 1, 'open'), (1, 1, 2, 'open')"
run_sql "UPDATE invoices SET status = 'paid' WHERE customer_id = 1 AND id = 1" "UPDATE invoices SET status = 'void' WHERE customer_id = 1 AND id = 2"
time_query="SELECT extract(epoch FROM updated_at) FROM invoices WHERE customer_id = 1 AND tenant_id = 1 ORDER BY id"
run_sql "$time_query"
expected_times=$result
start_move --shards 1
if ! try_pgrekey reshard cutover; then
    assert_pgrekey reshard resync
    assert_pgrekey reshard cutover
fi
assert_sql times "$expected_times" "$time_query"
