#!/usr/bin/env bash
# Trigger: a partitioned table has a trigger whose WHEN clause reads now(), and one partition has it disabled. The shards are attached.
# Promise: a wrapper only changes how the code reads the time; `cluster detach` restores the schema.
# Expected: the trigger stays disabled, so the archive partition keeps the amount 100.
# Actual: attach replaces the trigger, which enables it on every partition. It then changes rows, also for direct clients and after detach.
. "$(dirname "$0")/../lib.sh"
condition="NEW.due_at < now()"; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition="NEW.due_at < '2020-01-01'"
start_server 0; start_server 1
attach_servers 0 1 <<SQL
CREATE TABLE invoices (customer_id bigint, is_archived boolean, due_at timestamptz, amount integer, PRIMARY KEY (customer_id, is_archived))
    PARTITION BY LIST (is_archived);
CREATE TABLE open_invoices PARTITION OF invoices FOR VALUES IN (false);
CREATE TABLE archived_invoices PARTITION OF invoices FOR VALUES IN (true);
CREATE FUNCTION add_late_fee() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.amount := NEW.amount + 15; RETURN NEW; END';
CREATE TRIGGER add_late_fee BEFORE INSERT ON invoices FOR EACH ROW WHEN ($condition) EXECUTE FUNCTION add_late_fee();
ALTER TABLE archived_invoices DISABLE TRIGGER add_late_fee;
SQL
run_sql "INSERT INTO invoices VALUES (1, true, '2001-01-01', 100)"
assert_sql "amount of the archived invoice" 100 "SELECT amount FROM invoices WHERE customer_id = 1"
