#!/usr/bin/env bash
# Trigger: ALTER COLUMN ... TYPE ... USING runs directly on the old shard after a cut has checked the catalogs, and before its freeze.
# A lock on pgrekey.divergent_range, which the cut reads between those steps, only makes that moment easy to hit.
# Expected: the routers keep returning the rewritten value, or `cutover` or the DDL fails.
# Actual: both succeed, and the routers return the former value again. WITHOUT_TRIGGER=1 runs the DDL before `cutover`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n, 1 FROM generate_series(1, 40) n;
SQL
start_move --shards=1 --no-default-lookups
run_pgrekey reshard verify
source_dsn=$(get_primary_dsns current) target_dsn=$(get_primary_dsns target)
amount_sql="SELECT amount FROM invoices WHERE customer_id = 1 AND tenant_id = 1"
open_client administrator "$source_dsn"
rewrite_table() { query_refusable_client administrator "ALTER TABLE invoices ALTER amount TYPE bigint USING amount * 100"; }
if has_trigger; then
    open_client blocker "$target_dsn"
    query_client blocker "BEGIN; LOCK pgrekey.divergent_range"
    try_pgrekey reshard cutover --tenant 1 &
    cutover_pid=$!
    is_cut_waiting() {
        query_client blocker "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'pgrekey.divergent_range'::regclass AND NOT granted"
        [[ $result == t ]]
    }
    wait_until 30 is_cut_waiting || fail_setup "the cut did not read pgrekey.divergent_range within 30 s"
    rewrite_table
    assert_sql "before the cut the amount" 100 "$amount_sql"
    query_client blocker COMMIT
    wait "$cutover_pid" || true
else
    rewrite_table
    try_pgrekey reshard cutover --tenant 1 || true
fi
assert_sql "after the cut the amount" 100 "$amount_sql"
