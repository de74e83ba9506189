#!/usr/bin/env bash
# Trigger: one transaction changes an invoice's shard key and restores it. Another inserts a line, whose deferred trigger adds the line's amount
# to that invoice, and its COMMIT waits for the first. No move and no fault.
# Promise: guarantees.md 1 and 2. Expected: the total is 5 as on PostgreSQL, or COMMIT gets 40001. Actual: both commit, and the total is 0.
# WITHOUT_TRIGGER=1 makes the trigger immediate.
. "$(dirname "$0")/../lib.sh"
timing='DEFERRABLE INITIALLY DEFERRED'; [[ ! ${WITHOUT_TRIGGER:-} ]] || timing=''
start_cluster --assume-colocated add_amount <<SQL
CREATE TABLE invoices (customer_id bigint, id bigint, total int, PRIMARY KEY (customer_id, id));
CREATE TABLE lines (customer_id bigint, id bigint, amount int, PRIMARY KEY (customer_id, id));
CREATE FUNCTION add_amount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE invoices SET total = total + NEW.amount WHERE customer_id = NEW.customer_id AND id = NEW.id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER add_amount AFTER INSERT ON lines $timing FOR EACH ROW EXECUTE FUNCTION add_amount();
INSERT INTO invoices VALUES (1, 7, 0);
SQL
open_client mover "$dsn"; open_client inserter "$dsn"
query_client mover "BEGIN; UPDATE invoices SET customer_id = 2 WHERE id = 7; UPDATE invoices SET customer_id = 1 WHERE id = 7"
query_client inserter BEGIN
send_query inserter "INSERT INTO lines VALUES (1, 7, 5); COMMIT"; sleep 0.5
query_client mover COMMIT
read_result inserter
[[ $result == 'ERROR 40001'* ]] && accept_refusal
[[ -z $result ]] || fail_setup "insert the line: $result"
assert_sql "line count and total" "1 5" "SELECT count(*) FROM lines" "SELECT total FROM invoices"
