#!/usr/bin/env bash
# Trigger: ALTER SEQUENCE ... RESTART WITH through a router, on attached shards whose sequences are interleaved.
# Promise: no value is issued twice.
# Expected: two different ids, or 0A000. Actual: both shards issue 1000, and the primary key is duplicated.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
for server_index in 0 1; do
    start_server $server_index
    dsn=${admin_dsns[server_index]} run_sql "SET ROLE web" "CREATE SEQUENCE order_ids INCREMENT 2 START $((server_index + 1))"
done
attach_servers 0 1 <<<"CREATE TABLE orders (id bigint PRIMARY KEY DEFAULT nextval('order_ids'), customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
if has_trigger; then run_refusable_sql "ALTER SEQUENCE order_ids RESTART WITH 1000"; fi
run_sql "INSERT INTO orders (customer_id, tenant_id) VALUES (1, 1)" "INSERT INTO orders (customer_id, tenant_id) VALUES (2, 1)"
run_sql "SELECT id FROM orders ORDER BY id"
read -r first_id second_id <<<"$result"
[[ $first_id != "$second_id" ]] || report_fault "two different ids" "$result"
