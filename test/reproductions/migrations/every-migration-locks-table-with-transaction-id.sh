#!/usr/bin/env bash
# Trigger: an audit table has the default txid_current(). A migration creates an unrelated table, fills it, and is still open.
# Expected: writes of invoices and their audit rows continue, as on one server.
# Actual: every migration installs the default's wrapper again, and holds ACCESS EXCLUSIVE on the audit table until its end. All audited writes wait.
# WITHOUT_TRIGGER=1 gives the column the default 0.
. "$(dirname "$0")/../lib.sh"
default_sql="txid_current()"
[[ ! ${WITHOUT_TRIGGER:-} ]] || default_sql=0
start_cluster <<SQL
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, total integer);
CREATE TABLE audit_log (customer_id bigint NOT NULL, invoice_id bigint, transaction_id bigint DEFAULT $default_sql);
CREATE FUNCTION write_audit_row() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN INSERT INTO audit_log (customer_id, invoice_id) VALUES (NEW.customer_id, NEW.id); RETURN NULL; END';
CREATE TRIGGER write_audit_row AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION write_audit_row();
SQL
run_sql "CREATE TABLE earlier_migration (name text)"
open_client migrator "$dsn"
query_client migrator "BEGIN; CREATE TABLE countries (code text PRIMARY KEY); INSERT INTO countries VALUES ('CH')"
send_query migrator "SELECT pg_sleep(4); COMMIT"
assert_sql "the total of an invoice that is inserted during the migration" 10 \
    "SET lock_timeout = '2s'" "INSERT INTO invoices (customer_id, total) VALUES (1, 10) RETURNING total"
read_result migrator
assert_equal "the result of the migration" "" "$result"
