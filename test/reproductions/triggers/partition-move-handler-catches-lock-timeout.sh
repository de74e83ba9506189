#!/usr/bin/env bash
# An UPDATE on two shards moves rows to another partition, which fires the INSERT trigger. That trigger updates a counter
# inside a block with EXCEPTION WHEN OTHERS, while another client holds the counter's row lock for 1 s.
# The router looks for handlers only in UPDATE triggers, so it sets its lock_timeout of 20 ms, which the handler catches.
# Expected: both counters are 1. Actual: the UPDATE succeeds, and the locked counter is 0.
# WITHOUT_TRIGGER=1 declares the trigger for INSERT OR UPDATE.
. "$(dirname "$0")/../lib.sh"
events=INSERT
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || events="INSERT OR UPDATE"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<SQL
CREATE TABLE orders (customer_id bigint, state text) PARTITION BY LIST (state);
CREATE TABLE open_orders PARTITION OF orders FOR VALUES IN ('open');
CREATE TABLE paid_orders PARTITION OF orders FOR VALUES IN ('paid');
CREATE TABLE counters (customer_id bigint PRIMARY KEY, paid_count int);
CREATE FUNCTION count_order() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    INSERT INTO counters AS c (customer_id, paid_count) VALUES (NEW.customer_id, 1)
    ON CONFLICT (customer_id) DO UPDATE SET paid_count = c.paid_count + 1;
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN RETURN NULL;
END \$\$;
CREATE TRIGGER count_order AFTER $events ON paid_orders FOR EACH ROW EXECUTE FUNCTION count_order();
INSERT INTO orders VALUES (1, 'open'), (2, 'open');
INSERT INTO counters VALUES (1, 0), (2, 0);
SQL
open_client holder "$dsn"
open_client writer "$dsn"
query_client holder "BEGIN; SELECT FROM counters WHERE customer_id = 1 FOR UPDATE"
send_query writer "UPDATE orders SET state = 'paid'"
sleep 1
query_client holder COMMIT
read_result writer
[[ $result != *'ERROR 40001'* && $result != *'ERROR 0A000'* ]] || accept_refusal
assert_sql "counters" "1 1" "SELECT paid_count FROM counters ORDER BY customer_id"
echo "as expected"
