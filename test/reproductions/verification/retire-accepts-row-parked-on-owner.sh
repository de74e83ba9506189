#!/usr/bin/env bash
# Trigger: the old layout has a row that is parked on its new shard, as a cut of 0.3.0 could leave it. The script writes that state directly.
# Expected: `verify` reports the row, with or without a primary key, and `retire` fails. Actual: both count it as present, so it is lost.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<SQL
CREATE TABLE events (customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
CREATE TABLE users (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
SQL
run_move --shards 1
assert_parked_row_is_missing() { # TABLE PARKED_TABLE
    run_on_layout current "INSERT INTO $2 VALUES (1, 7)"
    dsn=$(get_primary_dsns current) wait_until 30 is_sql_true "SELECT count(*) = 0 FROM $2" || report_fault "an idle applier to sweep" "a parked row"
    run_on_layout target "INSERT INTO $2 VALUES (1, 7)"
    if try_pgrekey reshard verify || [[ $result != *"$1"*"missing from the new layout"* ]]; then report_fault "a missing row of $1" "$result"; fi
}
assert_parked_row_is_missing users pgrekey.parked_1
assert_parked_row_is_missing events pgrekey.parked_0 # Tables without a key are compared first.
! try_pgrekey reshard retire --yes || report_fault "retire to fail" "$result"
