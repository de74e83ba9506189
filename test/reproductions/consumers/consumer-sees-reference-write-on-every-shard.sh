#!/usr/bin/env bash
# Trigger: a consumer reads the only old and the only new shard with `only-local`. During the move, the application inserts
# one row into a reference table.
# Expected: the consumer sees that insert once, as before the move, or a command refuses the slot.
# Actual: the router stores the row on every shard without an origin, so the consumer sees it twice. A subscription stops at the duplicate key.
# WITHOUT_TRIGGER=1 inserts into the sharded table.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table currencies <<'SQL'
CREATE TABLE currencies (code text PRIMARY KEY);
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
SQL
start_move --shards 1
mapfile -t shard_dsns < <(get_primary_dsns current; get_primary_dsns target)
for shard_dsn in "${shard_dsns[@]}"; do dsn=$shard_dsn run_sql "SELECT pg_create_logical_replication_slot('warehouse', 'test_decoding')"; done
run_refusable_pgrekey reshard cutover
insert_sql="INSERT INTO currencies VALUES ('CHF')"
[[ ! ${WITHOUT_TRIGGER:-} ]] || insert_sql="INSERT INTO invoices (customer_id, tenant_id) VALUES (1, 1)"
run_refusable_sql "$insert_sql"
run_pgrekey reshard verify
insert_count=0
for shard_dsn in "${shard_dsns[@]}"; do
    dsn=$shard_dsn run_sql "SELECT count(*) FROM pg_logical_slot_get_changes('warehouse', NULL, NULL, 'only-local', 'on') WHERE data ~ '^table public.*INSERT'"
    insert_count=$((insert_count + result))
done
assert_equal "count of the consumer's INSERT changes" 1 "$insert_count"
