#!/usr/bin/env bash
# Trigger: no move is running, and the application's migration tool, which still connects directly, adds a column on every attached shard.
# Promise: after attach "clients may keep connecting directly"; a router returns an answer that one server could give, or an error.
# Expected: COPY exports the column that SELECT * returns. Actual: the export silently lacks it, until the next migration or move.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, amount integer)"
migration="ALTER TABLE invoices ADD COLUMN paid_amount integer"
if [[ ${WITHOUT_TRIGGER:-} ]]; then run_sql "$migration"; else for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "$migration"; done; fi
sleep 5 # Any cache of the router expires.
run_sql "INSERT INTO invoices VALUES (1, 100, 70)"
assert_sql "the row" "1|100|70" "SELECT * FROM invoices"
assert_sql_or_refusal "the export" "1,100,70" "COPY invoices TO STDOUT (FORMAT csv)"
