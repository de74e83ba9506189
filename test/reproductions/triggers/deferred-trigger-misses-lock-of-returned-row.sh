#!/usr/bin/env bash
# Trigger: one transaction changes a closed invoice's shard key and restores it. Another inserts a line, whose deferred trigger locks
# that invoice and refuses the line if it is closed. Its COMMIT waits for the first. No move and no fault.
# Promise: guarantees.md 2. Expected: the trigger's error, or 40001. Actual: the line is stored.
# WITHOUT_TRIGGER=1 makes the trigger immediate.
. "$(dirname "$0")/../lib.sh"
timing='DEFERRABLE INITIALLY DEFERRED'; [[ ! ${WITHOUT_TRIGGER:-} ]] || timing=''
start_cluster --assume-colocated check_invoice <<SQL
CREATE TABLE invoices (customer_id bigint, id bigint, is_closed boolean, PRIMARY KEY (customer_id, id));
CREATE TABLE lines (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
CREATE FUNCTION check_invoice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    PERFORM FROM invoices WHERE customer_id = NEW.customer_id AND id = NEW.id AND is_closed FOR SHARE;
    IF FOUND THEN RAISE check_violation; END IF; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER check_invoice AFTER INSERT ON lines $timing FOR EACH ROW EXECUTE FUNCTION check_invoice();
INSERT INTO invoices VALUES (1, 7, true);
SQL
open_client mover "$dsn"; open_client inserter "$dsn"
query_client mover "BEGIN; UPDATE invoices SET customer_id = 2 WHERE id = 7; UPDATE invoices SET customer_id = 1 WHERE id = 7"
query_client inserter BEGIN
send_query inserter "INSERT INTO lines VALUES (1, 7); COMMIT"; sleep 0.5
query_client mover COMMIT
read_result inserter
assert_sql "line count" 0 "SELECT count(*) FROM lines"
