#!/usr/bin/env bash
# Trigger: a CHECK calls a function that reads a reference table. After the cutover, one transaction inserts a row and deletes its reference row.
# Promise: a read of a reference table is accepted.
# Expected: the plan refuses, or the rollback finishes. Actual: the follower evaluates the CHECK again, and the rollback never finishes.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/migration.bash"
start_cluster_and_control_server --reference-table coupons <<'SQL'
CREATE TABLE coupons (code text PRIMARY KEY);
CREATE FUNCTION is_coupon(value text) RETURNS boolean LANGUAGE sql STABLE RETURN EXISTS (SELECT FROM public.coupons WHERE code = value);
CREATE TABLE orders (customer_id bigint, tenant_id bigint, coupon text CHECK (is_coupon(coupon)), PRIMARY KEY (customer_id, tenant_id));
INSERT INTO coupons VALUES ('ONCE'), ('OTHER');
SQL
run_move
code=ONCE; has_trigger || code=OTHER
run_refusable_on_both "BEGIN" "INSERT INTO orders VALUES (1, 1, 'ONCE')" "DELETE FROM coupons WHERE code = '$code'" "COMMIT"
timeout_seconds=30 assert_pgrekey reshard rollback
assert_same_result "orders" "SELECT * FROM orders"
