#!/usr/bin/env bash
# Trigger: a unique index, a default and a trigger reach the attached shards one by one, and a view over their table is read in between.
# Expected: the read works, because it uses none of them. Actual: one shard always reports other object digests, and the read fails with 40001.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<'SQL'
CREATE TABLE orders (customer_id bigint, id bigint, created_at timestamptz);
CREATE VIEW order_ids AS SELECT customer_id, id FROM orders;
SQL
run_sql "INSERT INTO orders VALUES (1, 1), (2, 2)"
open_client reader "$dsn"
query_client reader "BEGIN; SELECT count(*) FROM order_ids"
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE UNIQUE INDEX ON orders (customer_id, id)" \
    "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'" \
    "CREATE TRIGGER keep_row BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION keep_row()"
send_query reader "SELECT count(*) FROM order_ids; COMMIT"; read_result reader
assert_equal "row count in the open transaction" 2 "$result"
dsn=${admin_dsns[0]} run_sql "ALTER TABLE orders ALTER created_at SET DEFAULT now()"
assert_sql "row count of the view" 2 "SELECT count(*) FROM order_ids"
