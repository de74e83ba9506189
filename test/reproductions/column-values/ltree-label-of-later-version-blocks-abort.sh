#!/usr/bin/env bash
# Needs version 15 in OLD_POSTGRES_BIN and version 16 or later in POSTGRES_BIN.
# Trigger: a move from version 15. After the cutover, a client stores an ltree label with a hyphen, which only later versions accept.
# Expected: the plan or the write is refused, or `reshard abort` restores the old layout with every acknowledged write.
# Actual: the write is acknowledged and stops the reverse stream with 42601. No later write reaches the old shard, and `abort` does not finish.
. "$(dirname "$0")/../lib.sh"
POSTGRES_BIN=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin} start_server 0
attach_servers 0 <<<"CREATE EXTENSION ltree;
    CREATE TABLE cost_centers (customer_id bigint, tenant_id bigint, id bigint, path ltree, PRIMARY KEY (customer_id, tenant_id, id))"
run_sql "INSERT INTO cost_centers VALUES (1, 1, 1, 'sales')"
run_move --shards 1
path=sales.north-east
[[ ${WITHOUT_TRIGGER:-} ]] && path=sales.north_east
try_sql "INSERT INTO cost_centers VALUES (1, 1, 2, '$path')" || accept_refusal
timeout_seconds=30 assert_pgrekey reshard abort
assert_sql path "$path" "SELECT path FROM cost_centers WHERE customer_id = 1 AND id = 2"
