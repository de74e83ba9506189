#!/usr/bin/env bash
# Trigger: a trigger runs NOTIFY between an UPDATE and its test of FOUND, in a statement on two shards.
# Expected: NOTIFY leaves FOUND unchanged, so each customer has a total. Actual: its wrapper sets FOUND, and no total is inserted.
# WITHOUT_TRIGGER=1 omits the NOTIFY.
. "$(dirname "$0")/../lib.sh"
notification='NOTIFY totals'; [[ ! ${WITHOUT_TRIGGER:-} ]] || notification=NULL
body="BEGIN UPDATE totals SET order_count = order_count + 1 WHERE customer_id = NEW.customer_id; $notification;"
body+=" IF NOT FOUND THEN INSERT INTO totals VALUES (NEW.customer_id, 1); END IF; RETURN NULL; END"
start_cluster --assume-colocated all <<SQL
CREATE TABLE orders (customer_id int, id int, PRIMARY KEY (customer_id, id));
CREATE TABLE totals (customer_id int PRIMARY KEY, order_count int);
CREATE FUNCTION count_order() RETURNS trigger LANGUAGE plpgsql AS '$body';
CREATE TRIGGER count_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION count_order();
SQL
assert_sql "order counts" "2 1" "INSERT INTO orders VALUES (1, 1), (1, 2), (2, 1)" "SELECT order_count FROM totals ORDER BY customer_id"
assert_sql "the body" "$body" "SELECT prosrc FROM pg_proc WHERE proname = 'count_order'"
