#!/usr/bin/env bash
# Trigger: a view chooses one of two tied reference rows, and a role may read the view but not its table.
# The copies have different physical orders, as they do after a different vacuum.
# Expected: one choice for all rows of a fan-out. Actual: each shard's own. WITHOUT_TRIGGER=1 omits the grant.
. "$(dirname "$0")/../lib.sh"
grant_sql="CREATE ROLE support; GRANT SELECT ON cheapest_plan TO support;"
[[ ! ${WITHOUT_TRIGGER:-} ]] || grant_sql=''
start_cluster --reference-table plans <<SQL
CREATE TABLE plans (id integer PRIMARY KEY, price integer); INSERT INTO plans VALUES (1, 5), (2, 5);
CREATE TABLE accounts (customer_id bigint PRIMARY KEY); INSERT INTO accounts VALUES (1), (2);
CREATE VIEW cheapest_plan AS SELECT id FROM plans ORDER BY price LIMIT 1; $grant_sql
SQL
dsn=$(get_primary_dsns current | tail -n 1) run_sql "UPDATE plans SET price = 5 WHERE id = 1"
run_refusable_sql "SELECT id FROM accounts, cheapest_plan"
assert_equal "count of chosen plans" 1 "$(tr ' ' '\n' <<<"$result" | sort -u | wc -l)"
