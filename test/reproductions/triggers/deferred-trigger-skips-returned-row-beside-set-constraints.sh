#!/usr/bin/env bash
# Trigger: one transaction changes an invoice's shard key and restores it. Another inserts a line, whose deferred trigger adds the line's amount
# to that invoice, and its COMMIT waits for the first. A trigger of an unrelated table, which never fires, has SET CONSTRAINTS.
# Expected: the total is 5 as on PostgreSQL, or COMMIT gets 40001. Actual: both commit, and the total is 0.
# WITHOUT_TRIGGER=1 omits SET CONSTRAINTS from that trigger.
. "$(dirname "$0")/../lib.sh"
statement='SET CONSTRAINTS ALL DEFERRED'; [[ ! ${WITHOUT_TRIGGER:-} ]] || statement=NULL
start_cluster --assume-colocated add_amount <<SQL
CREATE TABLE invoices (customer_id bigint, id bigint, total int, PRIMARY KEY (customer_id, id));
CREATE TABLE lines (customer_id bigint, id bigint, amount int, PRIMARY KEY (customer_id, id));
CREATE FUNCTION add_amount() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE invoices SET total = total + NEW.amount WHERE customer_id = NEW.customer_id AND id = NEW.id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER add_amount AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_amount();
CREATE TABLE notes (customer_id bigint PRIMARY KEY);
CREATE FUNCTION defer_constraints() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN $statement; RETURN NEW; END';
CREATE TRIGGER defer_constraints BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION defer_constraints();
INSERT INTO invoices VALUES (1, 7, 0);
SQL
is_waiting() { run_on_layout current "SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted)"; [[ $result == *t* ]]; }
open_client mover "$dsn"; open_client inserter "$dsn"
query_client mover "BEGIN; UPDATE invoices SET customer_id = 2 WHERE id = 7; UPDATE invoices SET customer_id = 1 WHERE id = 7"
query_client inserter "BEGIN; INSERT INTO lines VALUES (1, 7, 5)"
send_query inserter COMMIT
wait_until 10 is_waiting || fail_setup "the COMMIT waits for no lock"
query_client mover COMMIT
read_result inserter
[[ $result == 'ERROR 40001'* ]] && accept_refusal
[[ -z $result ]] || fail_setup "commit the line: $result"
assert_sql "line count and total" "1 5" "SELECT count(*) FROM lines" "SELECT total FROM invoices"
