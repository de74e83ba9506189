#!/usr/bin/env bash
# Trigger: an AFTER trigger of a reference table updates its own row, ends the recursion by pg_trigger_depth(), and counts the change in sharded rows.
# Expected: every sharded row has the count 1, or a refusal that names the trigger. Actual: the rows of the second shard have 2.
# WITHOUT_TRIGGER=1 omits the trigger's change of the reference row.
. "$(dirname "$0")/../lib.sh"
change='UPDATE rates SET updated_at = now() WHERE id = NEW.id'; [[ ! ${WITHOUT_TRIGGER:-} ]] || change=NULL
start_cluster --reference-table rates --assume-colocated all <<SQL
CREATE TABLE rates (id int PRIMARY KEY, rate int, updated_at timestamptz);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, rate_id int, change_count int);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    IF pg_trigger_depth() > 1 THEN RETURN NEW; END IF;
    $change;
    UPDATE customers SET change_count = change_count + 1 WHERE rate_id = NEW.id;
    RETURN NEW;
END';
CREATE TRIGGER count_change AFTER UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION count_change();
SQL
run_sql "INSERT INTO customers VALUES (1, 1, 0), (2, 1, 0)"
assert_sql_or_refusal "counts" "1 1" "UPDATE rates SET rate = 20 WHERE id = 1" "SELECT change_count FROM customers ORDER BY customer_id"
