#!/usr/bin/env bash
# Trigger: at a default of REPEATABLE READ, a single gathered SELECT on two shards calls now().
# Expected: its rows, or 40001. Actual: 0A000, "a REPEATABLE READ transaction must stay on one shard".
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, due_at timestamptz NOT NULL)"
run_sql "INSERT INTO invoices VALUES (1, '2001-01-01Z'), (2, '2002-01-01Z')"
time_sql="now()"
[[ ! ${WITHOUT_TRIGGER:-} ]] || time_sql="'2020-01-01Z'"
assert_sql "the ranks" "1|1 2|2" "SET default_transaction_isolation = 'repeatable read'" \
    "SELECT customer_id, rank() OVER (ORDER BY due_at) FROM invoices WHERE due_at < $time_sql ORDER BY 1"
