#!/usr/bin/env bash
# Trigger: between the snapshots of an aggregate, a value of a key under --assume-unique leaves an old shard and is inserted on a new one.
# Expected: the row counts once, and the follower copy of a deleted row repeats no statement. Actual: twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 --assume-unique all <<<"CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
run_sql "INSERT INTO invoices SELECT id, 1, id FROM generate_series(1, 40) id"
early_dsn=$(find_row_shard current "SELECT FROM invoices WHERE id = 1")
open_fan_out_clients
start_move --shards 2 --assume-unique all
assert_pgrekey reshard cutover --percent 50
find_owned_tenants() { # SHARD_DSN
    dsn=$1 run_sql "SELECT pg_postmaster_start_time()"
    run_sql "SELECT tenant_id FROM invoices WHERE pg_postmaster_start_time() = '$result' ORDER BY 1"
    [[ $result ]]
}
find_owned_tenants "$early_dsn"; unmoved_tenant_ids=$result
for late_dsn in $(get_primary_dsns target); do
    if find_owned_tenants "$late_dsn"; then break; fi
done
moved_tenant_id=${result%% *} id=${unmoved_tenant_ids%% *}
read_around_writes "SELECT count(*) AS marker FROM invoices" \
    "DELETE FROM invoices WHERE id = $id AND customer_id = 1 AND tenant_id = $id" "INSERT INTO invoices VALUES ($id, 1, $moved_tenant_id)"
assert_equal "the count after a reuse" 40 "$result"
# The first attempt has the deleted rows, and a second would not.
read_around_writes "SELECT count(*) AS marker FROM invoices" \
    "DELETE FROM invoices WHERE customer_id = 1 AND tenant_id IN (${unmoved_tenant_ids// /,})"
assert_equal "the count after a delete" 40 "$result"
