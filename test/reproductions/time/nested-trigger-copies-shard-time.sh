#!/usr/bin/env bash
# An audit trigger inserts into a table whose created_at has DEFAULT now(), and whose own BEFORE trigger copies that column.
# Promise: sql.md "The current time": now() has one value in a transaction, on all shards.
# Expected: updated_at = created_at in every audit row. Actual: updated_at has each shard's own time.
# WITHOUT_TRIGGER=1 assigns now() instead of the column.
. "$(dirname "$0")/../lib.sh"
assigned=NEW.created_at
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || assigned='now()'
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE TABLE audits (customer_id bigint PRIMARY KEY, created_at timestamptz DEFAULT now(), updated_at timestamptz);
CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO audits (customer_id) VALUES (NEW.customer_id); RETURN NEW; END';
CREATE TRIGGER add_audit AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION add_audit();
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := $assigned; RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE INSERT ON audits FOR EACH ROW EXECUTE FUNCTION set_updated_at();
SQL
run_refusable_sql "INSERT INTO invoices VALUES (1), (2)"
assert_sql "updated_at = created_at:" "t t" "SELECT updated_at = created_at FROM audits"
echo "as expected"
