#!/usr/bin/env bash
# Trigger: the WHEN clause of an updated_at trigger has status IN ('draft', 'sent') on a varchar column, and a view
# has BETWEEN beside AND. PostgreSQL deparses both differently after a dump and a reload, so the old and the new shards have different object
# digests. Plan, verification and cutover succeed.
# Expected: between cuts, the table can be updated and the view can be read.
# Actual: each such statement that reaches both layouts is held for 10 s and fails with 40001, until the last cut or a rollback.
# WITHOUT_TRIGGER=1 spells the same conditions with OR and with two comparisons.
. "$(dirname "$0")/../lib.sh"
trigger_condition="NEW.status IN ('draft', 'sent')" view_condition="total BETWEEN 0 AND 100"
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    trigger_condition="NEW.status = 'draft' OR NEW.status = 'sent'" view_condition="total >= 0 AND total <= 100"
fi
start_cluster <<SQL
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
    status varchar(10) NOT NULL DEFAULT 'draft', total integer NOT NULL DEFAULT 0, updated_at timestamptz);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE UPDATE ON invoices FOR EACH ROW WHEN ($trigger_condition) EXECUTE FUNCTION set_updated_at();
CREATE VIEW small_invoices AS SELECT * FROM invoices WHERE $view_condition AND status <> 'void';
SQL
run_sql "INSERT INTO invoices (id, customer_id, tenant_id) SELECT id, id, id FROM generate_series(1, 100) AS id"
start_move
assert_pgrekey reshard cutover --percent 50
try_sql "UPDATE invoices SET total = total + 1 WHERE id = 1 RETURNING total" || true
update_result=${result/no shard accepted*: the router/the router}
try_sql "SELECT count(*) FROM small_invoices" || true
assert_equal "the new total and the view's row count" "1 and 100" "$update_result and $result"
