#!/usr/bin/env bash
# Trigger: a foreign key lacks the new key (--assume-colocated). Between cuts, an open transaction has deleted an order and inserted it for a tenant of the other layout.
# Expected: the cutover of an unrelated tenant finishes, as on 0.3.0. Actual: the transaction's advisory lock stops all streams to its shard.
# WITHOUT_TRIGGER=1 commits first.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-colocated all <<SQL
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, order_id bigint REFERENCES orders);
INSERT INTO orders (customer_id, tenant_id) VALUES (1, 7), (2, 10), (3, 8);
SQL
start_move --shards 1 --assume-colocated all
run_pgrekey reshard cutover --tenant 10
open_client writer "$dsn"
query_client writer "BEGIN; DELETE FROM orders WHERE id = 1 AND tenant_id = 7; INSERT INTO orders VALUES (1, 1, 10)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || query_client writer COMMIT
run_sql "INSERT INTO items (customer_id, tenant_id, order_id) VALUES (3, 8, 3)"
send_query writer "SELECT pg_sleep(25) FROM orders WHERE id = 1 AND tenant_id = 10"
timeout_seconds=20 assert_pgrekey reshard cutover --tenant 8
