#!/usr/bin/env bash
# Trigger: one transaction restarts the sequence of a generated primary key, and then renames the sequence.
# Expected: no primary key is stored twice. Actual: the sequence is not advanced, and a shard generates a key that the other one has.
# WITHOUT_TRIGGER=1 renames the sequence after the commit.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE orders (id serial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint)"
run_sql "INSERT INTO orders (id, customer_id) VALUES (1, 1), (2, 1), (3, 1), (4, 1)"
rename_sql="ALTER SEQUENCE orders_id_seq RENAME TO order_ids"
statements=("$rename_sql" COMMIT); [[ ! ${WITHOUT_TRIGGER:-} ]] || statements=(COMMIT "$rename_sql")
run_refusable_sql BEGIN "ALTER SEQUENCE orders_id_seq RESTART" "${statements[@]}"
try_sql "INSERT INTO orders (customer_id) VALUES (2)" || [[ $result == 'ERROR 23505'* ]] || fail_setup "insert: $result"
assert_sql "count of duplicate ids" 0 "SELECT count(*) - count(DISTINCT id) FROM orders"
