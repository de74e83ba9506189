#!/usr/bin/env bash
# asyncpg opens a cursor (Bind of a named portal), updates the rows in the same transaction, and then fetches.
# Expected: the rows as of the Bind, 10 and 20. Actual: the router takes the snapshot at the first Execute, and returns 0 and 0.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint, balance integer, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1, 10), (1, 2, 20)"
run_python_client fetch_cursor_after_update "$dsn"
assert_equal "balances" "10 20" "$result"
