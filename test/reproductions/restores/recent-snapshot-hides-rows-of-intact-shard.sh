#!/usr/bin/env bash
# Trigger: a shard is restored from a snapshot that is newer than the leader's last probe, and lacks only lookup entries of the other shard's rows.
# Expected: reads by the old key find those rows, the status is healthy, and the leader stores every entry again, also those of deleted rows.
# Actual: those reads return no row.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/filecopies.bash"
. "$(dirname "$0")/../support/snapshots.bash"
assert_rows_found() {
    local customer_id
    for customer_id in {33991..34000}; do
        timeout_seconds=5 wait_until 30 try_sql "SELECT count(*) FROM invoices WHERE customer_id = $customer_id" || report_fault "an answer" "$result"
        assert_equal "the row count of customer $customer_id" 1 "$result"
    done
}
start_cluster --replicas 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    CREATE TABLE notes (customer_id bigint, tenant_id bigint, PRIMARY KEY (tenant_id, customer_id))"
run_sql "INSERT INTO invoices VALUES $(printf '(-%s, %s), ' {1..40}{,})(0, 0)"
run_move --shards 2
run_pgrekey reshard retire --yes
mapfile -t primary_dsns < <(get_primary_dsns current)
dsn=${primary_dsns[1]} run_sql "SELECT min(tenant_id) FROM invoices"; tenant_id=$result
select_managed_shard shard2_000
take_snapshots
run_sql "INSERT INTO invoices SELECT n, $tenant_id FROM generate_series(1, 34000) AS n" \
    "INSERT INTO notes SELECT n, $tenant_id FROM generate_series(34001, 34100) AS n" \
    "DELETE FROM invoices WHERE tenant_id = $tenant_id AND customer_id BETWEEN 1 AND 100"
entry_query="SELECT count(*), bit_xor(value_hash # range_index) FROM pgrekey.lookup_entry"
dsn=${primary_dsns[0]} run_sql "$entry_query"; expected_entries=$result
# Only the receipts have the entries of the deleted rows, and only the rows have the others.
dsn=${primary_dsns[1]} run_sql "DELETE FROM pgrekey.lookup_receipt WHERE ctid >= '(1, 0)'"
swap_file_copies
assert_rows_found
wait_until 60 has_logged 'rebuilt the lookup entries' || report_fault "a rebuild of the index" "none"
dsn=${primary_dsns[0]} run_sql "$entry_query"
assert_equal "the count and the checksum of the entries" "$expected_entries" "$result"
assert_rows_found; wait_for_state healthy
