#!/usr/bin/env bash
# Trigger: 50 workers each read their own customer's rows with a fetch size, as JDBC and asyncpg do, and update them in the same transaction.
# They share no row, and all settings have their defaults.
# Expected: every worker commits after about 2 s, as it does if it fetches all rows at once.
# Actual: the portals hold every connection for transactions, each update waits for a second one, and the workers get 53300 after 10 s.
. "$(dirname "$0")/../lib.sh"

start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, is_sent boolean NOT NULL DEFAULT false, PRIMARY KEY (customer_id, id));
INSERT INTO invoices SELECT customer_id, id FROM generate_series(1, 50) AS customer_id, generate_series(1, 5) AS id;
SQL
fetch_method=portal
[[ ! ${WITHOUT_TRIGGER:-} ]] || fetch_method=list
result=$(timeout 90 /usr/bin/python3 "$(dirname "$0")/../support/update_while_fetching.py" 50 "$dsn" $fetch_method) || fail_setup "update_while_fetching.py: $result"
[[ $result == '0 failures'* ]] || report_fault "every worker to commit" "$result"
assert_sql "count of updated rows" 250 "SELECT count(*) FROM invoices WHERE is_sent"
