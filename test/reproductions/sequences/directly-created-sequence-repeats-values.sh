#!/usr/bin/env bash
# Trigger: the administrator creates a sequence and a default that uses it directly on each shard. A client inserts a row into each through the router.
# Expected: two values, or a refusal. WITHOUT_TRIGGER=1 sends the DDL through the router.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, number bigint)"
ddl="CREATE SEQUENCE invoice_numbers; ALTER TABLE invoices ALTER number SET DEFAULT nextval('invoice_numbers')"
if [[ ${WITHOUT_TRIGGER:-} ]]; then run_refusable_sql "$ddl"; else run_on_layout current "SET ROLE app" "$ddl"; fi
sleep 6 # Routers read the definitions every 5 s.
run_refusable_sql "INSERT INTO invoices (customer_id) VALUES (1)" "INSERT INTO invoices (customer_id) VALUES (2)"
assert_sql "count of distinct numbers" 2 "SELECT count(DISTINCT number) FROM invoices"
