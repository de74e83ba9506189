#!/usr/bin/env bash
# Trigger: a layout has original and copied shards, which deparse `varchar_column IN (...)` differently. A migration then renames that column.
# Expected: the view and the assumed trigger work on all shards, and another move succeeds. WITHOUT_TRIGGER=1 makes the column text.
. "$(dirname "$0")/../lib.sh"
status_type='varchar(20)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || status_type=text
start_cluster --assume-colocated count_notes <<SQL
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, status $status_type CHECK (status IN ('open', 'paid')), total bigint);
CREATE TABLE notes (customer_id bigint PRIMARY KEY);
CREATE VIEW open_invoices AS SELECT customer_id, total FROM invoices WHERE status IN ('open', 'overdue');
CREATE FUNCTION count_notes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.total := NEW.total + (SELECT count(*) FROM notes); RETURN NEW; END';
CREATE TRIGGER count_notes BEFORE UPDATE ON invoices FOR EACH ROW WHEN (NEW.status IN ('open', 'overdue')) EXECUTE FUNCTION count_notes();
INSERT INTO invoices SELECT generate_series(1, 40), 'open', 0;
SQL
assert_pgrekey reshard run --source-shards shard1_000 --shards 1 --assume-colocated count_notes
assert_pgrekey reshard retire --yes
increment=("UPDATE invoices SET total = total + 1" "SELECT sum(total) FROM open_invoices")
assert_sql "the sum after the move" 40 "${increment[@]}"
run_sql "ALTER TABLE invoices RENAME status TO state"
assert_sql "the sum after the migration" 80 "${increment[@]}"
run_sql "ALTER TABLE invoices RENAME CONSTRAINT invoices_status_check TO valid_state"
assert_pgrekey reshard run --key customer_id --shards 1 --assume-colocated count_notes
assert_sql "the sum after the second move" 120 "${increment[@]}"
