#!/usr/bin/env bash
# Trigger: a BEFORE trigger of a reference table stores NEW.rate in sharded rows, and then limits NEW.rate to 15.
# Expected: every sharded row has 20, or a refusal. Actual: the rows of the second shard have 15.
# WITHOUT_TRIGGER=1 omits the trigger's change of the reference row.
. "$(dirname "$0")/../lib.sh"
change='NEW.rate := least(NEW.rate, 15)'; [[ ! ${WITHOUT_TRIGGER:-} ]] || change=NULL
start_cluster --reference-table rates --assume-colocated all <<SQL
CREATE TABLE rates (id int PRIMARY KEY, rate int, updated_at timestamptz);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, rate_id int, rate int);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION copy_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE customers SET rate = NEW.rate WHERE rate_id = NEW.id; $change;
    RETURN NEW;
END';
CREATE TRIGGER copy_rate BEFORE UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION copy_rate();
SQL
run_sql "INSERT INTO customers VALUES (1, 1, 1), (2, 1, 1)"
assert_sql_or_refusal "rates" "20 20" "UPDATE rates SET rate = 20 WHERE id = 1" "SELECT rate FROM customers ORDER BY customer_id"
