#!/usr/bin/env bash
# Trigger: ALTER COLUMN ... TYPE ... USING runs directly on each old shard. It has rewritten the table, but not committed, when `cutover`
# checks the catalogs and cuts. A cut takes no lock that waits for it.
# Expected: the routers return the rewritten values, or `cutover` or the DDL fails or waits.
# Actual: both succeed, and the routers return the former values. WITHOUT_TRIGGER=1 commits the DDL before `cutover`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n, 1 FROM generate_series(1, 40) n;
SQL
start_move --shards=2 --no-default-lookups
assert_pgrekey reshard verify
clients=()
for shard_dsn in $(get_primary_dsns current); do
    clients+=("shard${#clients[@]}")
    open_client "${clients[-1]}" "$shard_dsn"
    query_client "${clients[-1]}" "BEGIN; ALTER TABLE invoices ALTER amount TYPE bigint USING amount * 100"
done
commit_clients() { for client in "${clients[@]}"; do send_query "$client" "COMMIT"; read_result "$client"; [[ $result != *ERROR* ]] || accept_refusal; done; }
has_trigger || commit_clients
timeout_seconds=8 try_pgrekey reshard cutover || true
if has_trigger; then commit_clients; fi
assert_sql "sum of amounts" 4000 "SELECT sum(amount) FROM invoices"
