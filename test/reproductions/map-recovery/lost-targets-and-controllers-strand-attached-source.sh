#!/usr/bin/env bash
# Trigger: a move from an attached shard to a managed one has cut no range. Then the controllers and the managed target are lost together,
# as with the data directory of a local cluster. The attached shard is intact, and owns every row.
# Expected: `cluster attach` serves the rows again, or `cluster detach` removes pgrekey's objects. Actual: both fail.
# WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_server 0
attach_servers 0 <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO orders SELECT n, n FROM generate_series(1, 100) n"
if has_trigger; then start_move --shards=1; fi
run_pgrekey cluster down
rm -rf "$PGREKEY_DATA_DIR"
try_attach() { try_pgrekey cluster attach --replicas 1 --routers 1 --port "$(find_free_port)" "${attach_flags[@]}" --shard "${mover_dsns[0]}" "$@"; }
if try_attach || try_attach --key customer_id --function modulo; then
    dsn=$(get_cluster_status '.routers[0].dsn')
    assert_sql "row count" 100 "SELECT count(*) FROM orders"
else
    attach_error=$result
    try_pgrekey cluster detach --yes || report_fault "success of cluster attach or cluster detach" "$attach_error; and $result"
    dsn=${admin_dsns[0]} assert_sql "the count of schemas named pgrekey to be" 0 "SELECT count(*) FROM pg_namespace WHERE nspname = 'pgrekey'"
fi
