#!/usr/bin/env bash
# Trigger: a trigger with EXCEPTION WHEN OTHERS maintains a total. Its row is locked for 4 s while a transaction on two shards fires it.
# The router sets a lock_timeout that the client never asked for, and the handler catches that error. No move and no fault.
# Expected: the total is 111 as on PostgreSQL, or the transaction gets 40001.
# Actual: the transaction commits without the trigger's write, and the total is 11. WITHOUT_TRIGGER=1 keeps the transaction on one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, amount int, PRIMARY KEY (customer_id, id));
CREATE TABLE totals (customer_id bigint PRIMARY KEY, amount int);
CREATE FUNCTION add_to_total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
    INSERT INTO totals (customer_id, amount) VALUES (NEW.customer_id, NEW.amount)
    ON CONFLICT (customer_id) DO UPDATE SET amount = totals.amount + excluded.amount; RETURN NULL;
EXCEPTION WHEN OTHERS THEN RAISE LOG 'cannot update the total: %', SQLERRM; RETURN NULL; END$$;
CREATE TRIGGER add_to_total AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION add_to_total();
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 1)"
open_client slow "$dsn"; open_client writer "$dsn"
query_client slow "BEGIN; INSERT INTO invoices VALUES (1, 2, 10)"
query_client writer "BEGIN"
if has_trigger; then query_refusable_client writer "INSERT INTO invoices VALUES (2, 3, 5)"; fi
send_query writer "INSERT INTO invoices VALUES (1, 4, 100)"
sleep 4
query_client slow "COMMIT"
read_client_or_accept_refusal writer
query_refusable_client writer "COMMIT"
assert_sql "sum of the invoices" 111 "SELECT sum(amount) FROM invoices WHERE customer_id = 1"
assert_sql "total" 111 "SELECT amount FROM totals WHERE customer_id = 1"
