#!/usr/bin/env bash
# Trigger: after the cutover, an open migration creates and reads a table, and then runs one DDL statement per second. Another client writes one row.
# Expected: rollback finishes within 25 s, whether or not it ends the migration. Actual: it waits for as long as the migration runs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move
open_client migration "$dsn"
query_client migration "BEGIN; CREATE TABLE labels (name text); SELECT * FROM labels"
has_trigger || query_client migration "COMMIT"
run_sql "INSERT INTO orders VALUES (1, 1)"
(for step in {1..40}; do send_query migration "CREATE TABLE labels_$step (name text)"; sleep 1; done) &
timeout_seconds=25 assert_pgrekey reshard rollback
assert_sql "orders" "1|1" "SELECT * FROM orders"
