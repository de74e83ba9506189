#!/usr/bin/env bash
# Trigger: an AFTER trigger of a reference table updates its row's updated_at, and copies the rate to sharded rows by a join.
# Expected: every sharded row has 20, or a refusal that names the trigger.
# WITHOUT_TRIGGER=1 omits the trigger's change of the reference row.
. "$(dirname "$0")/../lib.sh"
change='UPDATE rates SET updated_at = now() WHERE id = NEW.id'; [[ ! ${WITHOUT_TRIGGER:-} ]] || change=NULL
start_cluster --reference-table rates --assume-colocated all <<SQL
CREATE TABLE rates (id int PRIMARY KEY, rate int, updated_at timestamptz);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, rate_id int, rate int);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION copy_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    IF pg_trigger_depth() > 1 THEN RETURN NEW; END IF;
    $change;
    UPDATE customers SET rate = rates.rate FROM rates WHERE rates.id = rate_id AND rate_id = NEW.id;
    RETURN NEW;
END';
CREATE TRIGGER copy_rate AFTER UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION copy_rate();
SQL
run_sql "INSERT INTO customers VALUES (1, 1, 1), (2, 1, 1)"
assert_sql_or_refusal "rates" "20 20" "UPDATE rates SET rate = 20 WHERE id = 1" "SELECT rate FROM customers ORDER BY customer_id"
