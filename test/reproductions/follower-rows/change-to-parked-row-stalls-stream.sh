#!/usr/bin/env bash
# Trigger: a row lock delays the reverse stream, so the update of an item of order 1 arrives while an open transaction has deleted that order
# and reused its key in the other layout. Expected: a later change of another table arrives. Actual: the stream stops until the transaction ends.
# WITHOUT_TRIGGER=1 rolls that transaction back first.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE blockers (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, version int DEFAULT 0);
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, quantity int,
    order_id bigint REFERENCES orders ON DELETE CASCADE);
INSERT INTO blockers (customer_id, tenant_id) VALUES (1, 10);
INSERT INTO orders (customer_id, tenant_id) VALUES (1, 10);
INSERT INTO items (customer_id, tenant_id, order_id) VALUES (1, 10, 1);
SQL
start_move --shards 1 --assume-colocated all
run_pgrekey reshard cutover --tenant 10
old_dsn=$(get_primary_dsns current)
open_client blocker "$old_dsn"; open_client writer "$dsn"
query_client blocker "BEGIN; SELECT FROM blockers FOR UPDATE"
run_sql "UPDATE blockers SET version = 1 WHERE tenant_id = 10; UPDATE items SET quantity = 2 WHERE tenant_id = 10"
query_client writer "BEGIN; DELETE FROM orders WHERE id = 1 AND tenant_id = 10; INSERT INTO orders VALUES (1, 1, 7)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || query_client writer ROLLBACK
send_query writer "SELECT pg_sleep(60) FROM orders WHERE id = 1 AND tenant_id = 7" # The move would terminate an idle transaction.
query_client blocker COMMIT
dsn=$old_dsn wait_until 5 is_sql_true "SELECT version = 1 FROM blockers" || report_fault "the update on the old shard" "none after 5 s"
