#!/usr/bin/env bash
# Trigger: under IF NEW IS DISTINCT FROM OLD, a BEFORE trigger of a reference table sets updated_at and stores NEW.rate in sharded rows.
# Expected: every sharded row has 20, or a refusal that names the trigger.
# WITHOUT_TRIGGER=1 omits the trigger's change of the reference row.
. "$(dirname "$0")/../lib.sh"
change='NEW.updated_at := clock_timestamp()'; [[ ! ${WITHOUT_TRIGGER:-} ]] || change=NULL
start_cluster --reference-table rates --assume-colocated all <<SQL
CREATE TABLE rates (id int PRIMARY KEY, rate int, updated_at timestamptz);
CREATE TABLE customers (customer_id bigint PRIMARY KEY, rate_id int, rate int);
INSERT INTO rates VALUES (1, 1);
CREATE FUNCTION copy_rate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    IF NEW IS DISTINCT FROM OLD THEN $change; UPDATE customers SET rate = NEW.rate WHERE rate_id = NEW.id; END IF;
    RETURN NEW;
END';
CREATE TRIGGER copy_rate BEFORE UPDATE ON rates FOR EACH ROW EXECUTE FUNCTION copy_rate();
SQL
run_sql "INSERT INTO customers VALUES (1, 1, 1), (2, 1, 1)"
assert_sql_or_refusal "rates" "20 20" "UPDATE rates SET rate = 20 WHERE id = 1" "SELECT rate FROM customers ORDER BY customer_id"
