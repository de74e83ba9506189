#!/usr/bin/env bash
# Trigger: a trigger whose handler names query_canceled maintains a total. Its row is locked while a transaction on two shards fires it.
# The router cancels that lock wait, which the client never asked for, and the handler catches the cancellation. No move and no fault.
# Expected: the total is 111 as on PostgreSQL, or the transaction gets 40001.
# Actual: the transaction commits without the trigger's write, and the total is 11. WITHOUT_TRIGGER=1 names only OTHERS.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
conditions=OTHERS
if has_trigger; then conditions='query_canceled OR OTHERS'; fi
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, id bigint, amount int, PRIMARY KEY (customer_id, id));
CREATE TABLE totals (customer_id bigint PRIMARY KEY, amount int);
CREATE FUNCTION add_to_total() RETURNS trigger LANGUAGE plpgsql AS \$\$BEGIN
    INSERT INTO totals (customer_id, amount) VALUES (NEW.customer_id, NEW.amount)
    ON CONFLICT (customer_id) DO UPDATE SET amount = totals.amount + excluded.amount; RETURN NULL;
EXCEPTION WHEN $conditions THEN RAISE LOG 'cannot update the total: %', SQLERRM; RETURN NULL; END\$\$;
CREATE TRIGGER add_to_total AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION add_to_total();
SQL
run_refusable_sql "INSERT INTO invoices VALUES (1, 1, 1)"
open_client holder "$dsn"; open_client writer "$dsn"
query_client holder "BEGIN; INSERT INTO invoices VALUES (1, 2, 10)"
query_refusable_client writer "BEGIN; INSERT INTO invoices VALUES (2, 3, 5)"
send_query writer "INSERT INTO invoices VALUES (1, 4, 100)"
wait_until 25 read -r -t 0 -u "${client_outputs[writer]}" || true # A timeout is no error, because PostgreSQL waits too.
query_client holder COMMIT
read_client_or_accept_refusal writer
query_refusable_client writer COMMIT
assert_sql "sum of the invoices" 111 "SELECT sum(amount) FROM invoices WHERE customer_id = 1"
assert_sql "total" 111 "SELECT amount FROM totals WHERE customer_id = 1"
