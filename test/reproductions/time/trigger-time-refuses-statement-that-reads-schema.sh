#!/usr/bin/env bash
# A table has the usual trigger NEW.updated_at := now(). An UPDATE on two shards calls current_schema().
# Promise: sql.md "The current time": a trigger gets the transaction's time, and this case is not among the refusals.
# Expected: the UPDATE succeeds, as before the fix of the time in triggers. Actual: 0A000.
# WITHOUT_TRIGGER=1 uses a constant.
. "$(dirname "$0")/../lib.sh"
value="current_schema()"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || value="'public'"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, source text, updated_at timestamptz);
    CREATE FUNCTION set_update_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
    CREATE TRIGGER set_update_time BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION set_update_time()"
run_sql "INSERT INTO invoices VALUES (1), (2)"
assert_sql "sources" "public public" "UPDATE invoices SET source = $value RETURNING source"
echo "as expected"
