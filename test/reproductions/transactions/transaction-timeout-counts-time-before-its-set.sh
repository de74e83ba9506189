#!/usr/bin/env bash
# A transaction that is 3 s old sets transaction_timeout to 2 s. PostgreSQL starts that timer at the SET, the router at BEGIN.
# Promise: sql.md "Sessions". Needs PostgreSQL 17 or later.
# Expected: the transaction commits. Actual: the next statement ends the session with 25P04.
# WITHOUT_TRIGGER=1 omits the wait.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY)"
wait_seconds=3
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || wait_seconds=0
assert_sql "row count" 2 BEGIN "INSERT INTO orders VALUES (1)" "SELECT FROM pg_sleep($wait_seconds) WHERE random() < 0" \
    "SET LOCAL transaction_timeout = '2s'" "INSERT INTO orders VALUES (2)" COMMIT "SELECT count(*) FROM orders"
echo "as expected"
