#!/usr/bin/env bash
# Trigger: between the snapshots of an aggregate, a generated key leaves one shard, which is then vacuumed, and is supplied on the other.
# Expected: the key counts once, also between cuts. Actual: twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL)"
run_sql "INSERT INTO invoices VALUES (1, 1, 1), (2, 1, 1), (3, 2, 1)" "INSERT INTO invoices SELECT 100 + id, 1, id FROM generate_series(1, 40) id"
early_dsn=$(find_row_shard current "SELECT FROM invoices WHERE id = 1") late_dsn=$(find_row_shard current "SELECT FROM invoices WHERE id = 3")
open_fan_out_clients
read_around_writes "SELECT count(*) AS marker FROM invoices WHERE id = 1" \
    "DELETE FROM invoices WHERE id = 1 AND customer_id = 1" "INSERT INTO invoices VALUES (1, 2, 1)"
assert_equal "count after a delete" 1 "$result"
read_around_writes "SELECT count(DISTINCT customer_id) AS marker_count FROM invoices AS marker WHERE id BETWEEN 2 AND 2" \
    "UPDATE invoices SET id = 4 WHERE id = 2 AND customer_id = 1" \
    "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE invoices SET id = 2 WHERE id = 3 AND customer_id = 2; COMMIT"
assert_equal "gathered count after an update" 1 "$result"

start_move
assert_pgrekey reshard cutover --percent 50
find_owned_tenant() { # SHARD_DSN
    dsn=$1 run_sql "SELECT pg_postmaster_start_time()"
    run_sql "SELECT min(tenant_id) FROM invoices WHERE id > 100 AND pg_postmaster_start_time() = '$result'"
    [[ $result ]]
}
find_owned_tenant "$early_dsn"; unmoved_tenant_id=$result
for late_dsn in $(get_primary_dsns target); do
    if find_owned_tenant "$late_dsn"; then break; fi
done
moved_tenant_id=$result id=$((100 + unmoved_tenant_id))
read_around_writes "SELECT count(*) AS marker FROM invoices WHERE id = $id" \
    "DELETE FROM invoices WHERE id = $id AND customer_id = 1 AND tenant_id = $unmoved_tenant_id" "INSERT INTO invoices VALUES ($id, 1, $moved_tenant_id)"
assert_equal "count between cuts" 1 "$result"
