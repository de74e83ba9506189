#!/usr/bin/env bash
# Trigger: half of the ranges have moved from version 15 to a later one, which deparses views differently.
# Expected: each view is readable on old and new shards. A version that reported other object digests would refuse the read.
. "$(dirname "$0")/../lib.sh"
POSTGRES_BIN=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin} start_server 0
queries=(
    "SELECT tenant_id, id AS amount, note AS id FROM orders ORDER BY orders.id"
    "SELECT tenant_id, 1, 'a' AS letter, NULL AS absent, extract(year FROM created_at), created_at AT TIME ZONE 'utc' AS utc_time, current_date FROM orders"
    "SELECT tenant_id, 1.5 * id AS price, note COLLATE \"C\", substring(note FROM 1 FOR 2), note SIMILAR TO 'a.b' AS is_match, trim(note) FROM orders"
    "SELECT tenant_id, json_build_object('a', id) AS json, details ->> 'a' AS value, details['a'] AS system_user, (ARRAY[id])[1] AS element FROM orders"
    "SELECT tenant_id, to_jsonb(orders) AS whole_row, ROW(orders.*)::text AS row_text, id IN (1, 2) AS is_first, id BETWEEN 1 AND 2 AS is_low FROM orders"
    "SELECT customer_id, tenant_id, count(*) FILTER (WHERE id > 0), string_agg(note, ',' ORDER BY id) FROM orders GROUP BY 1, 2 HAVING min(id) > 0"
    "SELECT tenant_id, rank() OVER by_tenant FROM orders WINDOW by_tenant AS (PARTITION BY customer_id, tenant_id ORDER BY id)"
    "SELECT tenant_id, a.id FROM orders a JOIN orders b USING (customer_id, tenant_id, id)"
    "SELECT tenant_id FROM orders a WHERE EXISTS (SELECT 1 FROM orders WHERE customer_id = a.customer_id AND tenant_id = a.tenant_id)"
    "SELECT tenant_id FROM (SELECT * FROM orders) AS orders"
    "WITH recent AS (SELECT * FROM orders) SELECT tenant_id FROM recent"
    "SELECT tenant_id, element FROM orders, unnest(ARRAY[id]) AS element"
    "SELECT new.tenant_id FROM orders new JOIN orders old USING (customer_id, tenant_id, id)"
    "SELECT tenant_id, id FROM orders WHERE id > 0 UNION ALL SELECT tenant_id, 1 FROM orders WHERE id < 0"
)
schema="CREATE TABLE orders (customer_id bigint, tenant_id bigint, id bigint, note text, details jsonb, created_at timestamptz, PRIMARY KEY (customer_id, tenant_id, id));
    INSERT INTO orders SELECT 1, tenant_id, 1, 'a' FROM generate_series(1, 12) AS tenant_id;"
for index in "${!queries[@]}"; do schema+="CREATE VIEW view_$index AS ${queries[index]};"; done
attach_servers 0 <<<"$schema"
start_move
assert_pgrekey reshard cutover --percent 50
for index in "${!queries[@]}"; do
    assert_sql "row count of view_$index" 12 "SELECT count(*) FROM view_$index"
done
