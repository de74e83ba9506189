#!/usr/bin/env bash
# Trigger: during a move, a migration creates a table whose CHECK calls a function that reads a reference table without its schema.
# Expected: 0A000, or the cutover finishes. Actual: the first row stops the forward stream, and the cutover never finishes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server --reference-table countries <<'SQL'
CREATE TABLE countries (code text PRIMARY KEY);
CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO countries VALUES ('NO');
SQL
start_move
qualifier=''; has_trigger || qualifier=public.
run_refusable_on_both "BEGIN" \
    "CREATE FUNCTION is_country(value text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM ${qualifier}countries WHERE code = value)'" \
    "CREATE TABLE addresses (customer_id bigint, tenant_id bigint, country text CHECK (is_country(country)), PRIMARY KEY (customer_id, tenant_id))" "COMMIT"
run_on_both "INSERT INTO addresses VALUES (1, 1, 'NO')"
timeout_seconds=30 assert_pgrekey reshard cutover
assert_same_result "addresses" "SELECT * FROM addresses"
