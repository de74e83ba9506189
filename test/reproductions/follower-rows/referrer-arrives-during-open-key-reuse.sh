#!/usr/bin/env bash
# Trigger: a row lock delays the reverse stream, so an item of order 1 arrives while an open transaction has deleted that order and reused its key.
# Expected: that item is not stored under the new order, and other rows arrive, also if their table precedes that of their parent.
# Actual: the stream stops until the transaction ends.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE blockers (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, version int DEFAULT 0);
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, order_id bigint REFERENCES orders ON DELETE CASCADE);
INSERT INTO blockers (customer_id, tenant_id) VALUES (1, 10);
INSERT INTO orders (customer_id, tenant_id) VALUES (1, 10);
SQL
start_move --shards 1 --assume-colocated all
run_pgrekey reshard cutover --tenant 10
old_dsn=$(get_primary_dsns current)
open_client blocker "$old_dsn"; open_client writer "$dsn"
query_client blocker "BEGIN; SELECT FROM blockers FOR UPDATE"
run_sql "UPDATE blockers SET version = 1 WHERE tenant_id = 10; INSERT INTO orders VALUES (-2, 1, 10);
    INSERT INTO items (customer_id, tenant_id, order_id) VALUES (1, 10, 1), (1, 10, -2), (1, 10, NULL)"
query_client writer "BEGIN; DELETE FROM orders WHERE id = 1 AND tenant_id = 10; INSERT INTO orders VALUES (1, 1, 7)"
[[ -z $result ]] || fail_setup "$result"
query_client blocker COMMIT
dsn=$old_dsn wait_until 30 is_sql_true "SELECT version = 1 FROM blockers" || report_fault "the update on the old shard" "none after 30 s"
dsn=$old_dsn assert_sql "orders of the live items" "-2 0" "SELECT coalesce(order_id, 0) FROM items ORDER BY 1"
query_client writer ROLLBACK
dsn=$old_dsn wait_until 30 is_sql_true "SELECT count(*) = 3 FROM items" || report_fault "3 items after the rollback" "fewer after 30 s"
assert_pgrekey reshard verify
