#!/usr/bin/env bash
# A transaction writes on two shards. Its deferred trigger updates a counter inside a block with EXCEPTION WHEN OTHERS,
# and another client holds the counter's row lock for 14 s. The router runs deferred triggers under its own lock_timeout.
# Promise: handlers must not catch pgrekey's own errors.
# Expected: the counter is 1 after a successful COMMIT, or COMMIT fails with 40001. Actual: COMMIT succeeds, and the counter is 0.
# WITHOUT_TRIGGER=1 makes the trigger immediate.
. "$(dirname "$0")/../lib.sh"
timing=DEFERRED
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || timing=IMMEDIATE
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE counters (customer_id bigint PRIMARY KEY, order_count int);
CREATE FUNCTION count_order() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    INSERT INTO counters AS c (customer_id, order_count) VALUES (NEW.customer_id, 1)
    ON CONFLICT (customer_id) DO UPDATE SET order_count = c.order_count + 1;
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN RETURN NULL;
END \$\$;
CREATE CONSTRAINT TRIGGER count_order AFTER INSERT ON orders DEFERRABLE INITIALLY $timing FOR EACH ROW EXECUTE FUNCTION count_order();
INSERT INTO counters VALUES (1, 0), (2, 0);
SQL
open_client holder "$dsn"
open_client writer "$dsn"
query_client holder "BEGIN; SELECT FROM counters WHERE customer_id = 1 FOR UPDATE"
send_query writer "BEGIN; INSERT INTO orders VALUES (2); INSERT INTO orders VALUES (1); COMMIT"
sleep 14
query_client holder COMMIT
read_result writer
[[ $result != *'ERROR 40001'* && $result != *'ERROR 0A000'* ]] || accept_refusal
assert_sql "orders and counter of customer 1" "1 1" "SELECT count(*) FROM orders WHERE customer_id = 1" \
    "SELECT order_count FROM counters WHERE customer_id = 1"
echo "as expected"
