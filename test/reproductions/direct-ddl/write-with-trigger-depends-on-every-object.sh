#!/usr/bin/env bash
# Trigger: a table has a trigger, and direct DDL has so far changed an unrelated table on only one shard.
# Expected: a write on both shards succeeds. Actual: the trigger's EXECUTE FUNCTION counts as dynamic SQL, so one shard always refuses it.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, note text);
CREATE TABLE orders (LIKE invoices);
CREATE FUNCTION lower_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.note := lower(NEW.note); RETURN NEW; END';
CREATE TRIGGER lower_note BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION lower_note();
SQL
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=$(get_primary_dsns current | sed -n 1p) run_sql "CREATE UNIQUE INDEX ON orders (customer_id, note)"
assert_sql "the notes" "a b" "INSERT INTO invoices VALUES (1, 'A'), (2, 'B')" "SELECT note FROM invoices ORDER BY customer_id"
