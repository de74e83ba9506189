#!/usr/bin/env bash
# A consumer reads all shards of both layouts with `only-local`. Between cuts, UPDATEs change the tenant_id of rows whose primary key lacks it.
# Promise: such a consumer sees each application write once.
# The attached shard has the grant that lets pgrekey give the delete of a follower row an origin.
# Expected: every UPDATE succeeds, with as many DELETE as INSERT changes. Actual in 0.2.0: more DELETE changes.
. "$(dirname "$0")/../lib.sh"
start_server 0
dsn=${admin_dsns[0]} run_sql "GRANT EXECUTE ON FUNCTION pg_replication_origin_session_reset TO mover"
attach_servers 0 <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO invoices (customer_id, tenant_id) SELECT 1, tenant_id FROM generate_series(1, 40) AS tenant_id;
SQL
start_move --shards 1
shard_dsns=("${admin_dsns[0]}" $(get_primary_dsns target))
for shard_dsn in "${shard_dsns[@]}"; do dsn=$shard_dsn run_sql "SELECT pg_create_logical_replication_slot('consumer', 'test_decoding')"; done
[[ ${WITHOUT_TRIGGER:-} ]] || assert_pgrekey reshard cutover --percent 50
for tenant_id in {1..40}; do run_sql "UPDATE invoices SET tenant_id = $((tenant_id + 100)) WHERE customer_id = 1 AND tenant_id = $tenant_id"; done
row_count=40
for shard_dsn in "${shard_dsns[@]}"; do
    dsn=$shard_dsn run_sql "SELECT count(*) FILTER (WHERE data ~ ': INSERT') - count(*) FILTER (WHERE data ~ ': DELETE')
        FROM pg_logical_slot_get_changes('consumer', NULL, NULL, 'only-local', 'on') WHERE data ~ '^table public.invoices'"
    row_count=$((row_count + result))
done
assert_equal "row count from the consumer's INSERT and DELETE changes" 40 "$row_count"
assert_pgrekey reshard cutover
assert_sql "count of updated rows" 40 "SELECT count(*) FROM invoices WHERE tenant_id > 100"
