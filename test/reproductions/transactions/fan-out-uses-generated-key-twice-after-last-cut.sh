#!/usr/bin/env bash
# Trigger: between the snapshots of a read, the old shard loses its last range, and one of its generated keys is deleted, vacuumed,
# and supplied on a shard outside that cut. The reader's router has lost its connections to the controllers.
# Expected: the key counts once, or the read fails. Actual: twice.
# shellcheck disable=SC2034,SC2154 # The variables are shared with the sourced files.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
. "$(dirname "$0")/../support/proxiedrouter.bash"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --shards 1 <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
    CREATE ROLE reader LOGIN PASSWORD '$verifier'; GRANT SELECT ON invoices TO reader"
run_sql "INSERT INTO invoices (customer_id, tenant_id) SELECT 1, generate_series(1, 40)"
start_proxied_router
# With a role of its own, the reader's warm connections are suspended too.
open_client reader "$(format_role_dsn reader "$extra_dsn")"; open_client writer "$dsn"
query_client reader "SELECT count(*) FROM invoices"
start_move --shards 2
assert_pgrekey reshard cutover --percent 50
find_owned_row() { # SHARD_DSN; $result has an ID and its tenant
    dsn=$1 run_sql "SELECT pg_postmaster_start_time()"
    run_sql "SELECT id || ' ' || tenant_id FROM invoices WHERE pg_postmaster_start_time() = '$result' LIMIT 1"
}
early_dsn=$(get_primary_dsns current)
for shard_dsn in $(get_primary_dsns target); do
    find_owned_row "$shard_dsn"
    if [[ $result ]]; then late_dsn=$shard_dsn moved_tenant_id=${result#* }; else follower_dsn=$shard_dsn; fi
done
[[ ${follower_dsn:-} ]] || fail_setup "both new shards own a range"
find_owned_row "$early_dsn"; read -r id tenant_id <<<"$result"
read_around_writes "SELECT count(*) AS marker FROM invoices" "\\! kill $proxy_pid; '$PGREKEY' reshard cutover >/dev/null
    DELETE FROM invoices WHERE id = $id AND customer_id = 1 AND tenant_id = $tenant_id;
    \\! ${psql_command[0]} -Xq '$follower_dsn' -c 'VACUUM (INDEX_CLEANUP ON) invoices'
    INSERT INTO invoices VALUES ($id, 1, $moved_tenant_id)"
[[ $result == 'ERROR 40001'* ]] || assert_equal "the count of the stale router" 40 "$result"
is_move_status '.moved_range_count == .range_count' || fail_setup "the cutover did not finish"
assert_sql "the count of the other router" 40 "SELECT count(*) FROM invoices"
