#!/usr/bin/env bash
# A directed form (it fails in 3 of 4 runs) of trigger-sums-late-follower-rows-of-reused-key.sh. Two row locks on the old shard delay the reverse stream, so that the item of a deleted order
# arrives after its key has been reused. Expected: total 1. Actual: 101 is stored. WITHOUT_TRIGGER=1 lets the stream finish before the second item.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE blockers (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, version int DEFAULT 0);
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int DEFAULT 0);
CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, order_id bigint REFERENCES orders ON DELETE CASCADE, amount int);
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE orders SET total = (SELECT sum(amount) FROM items WHERE order_id = NEW.order_id) WHERE id = NEW.order_id;
    RETURN NULL;
END $$;
CREATE TRIGGER store_total AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION store_total();
INSERT INTO blockers (customer_id, tenant_id) VALUES (1, 10), (1, 10);
SELECT setval('orders_id_seq', 100);
SQL
start_move --shards 1 --assume-colocated all
cut_over_at_once --tenant 10
old_dsn=$(get_primary_dsns current)
open_client first "$old_dsn"; open_client second "$old_dsn"; open_client writer "$dsn"
query_client first "BEGIN; SELECT FROM blockers WHERE id = 1 FOR UPDATE"
query_client second "BEGIN; SELECT FROM blockers WHERE id = 2 FOR UPDATE"
query_client writer "BEGIN; UPDATE blockers SET version = 1 WHERE id = 1 AND tenant_id = 10; INSERT INTO orders VALUES (1, 1, 10);
    INSERT INTO items (customer_id, tenant_id, order_id, amount) VALUES (1, 10, 1, 100); COMMIT"
sleep 0.2
query_client writer "BEGIN; UPDATE blockers SET version = 1 WHERE id = 2 AND tenant_id = 10; DELETE FROM orders WHERE id = 1; COMMIT"
send_query writer "INSERT INTO orders VALUES (1, 1, 7)"; sleep 0.2
query_client first COMMIT; read_result writer
[[ -z $result ]] || fail_setup "$result"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || query_client second COMMIT
sleep 0.5
run_refusable_sql "INSERT INTO items (customer_id, tenant_id, order_id, amount) VALUES (1, 7, 1, 1)"
assert_sql total 1 "SELECT total FROM orders WHERE tenant_id = 7"
echo "as expected"
