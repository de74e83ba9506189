#!/usr/bin/env bash
# Trigger: between the snapshots of a fan-out, one transaction deletes a row on one shard, and a later one inserts another key on the other.
# Expected at READ COMMITTED: every row that exists throughout, once, and no uncommitted or previously deleted row. Each of the two commits counts or not.
# Expected above it: the rows of one instant. Actual: both the deleted row and the later one, which the table never had together.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 <<<"CREATE TABLE leases (customer_id bigint, name text, PRIMARY KEY (customer_id, name))"
run_sql "INSERT INTO leases VALUES (1, 'constant'), (2, 'constant'), (1, 'gone'), (2, 'gone')"
early_dsn=$(find_row_shard current "SELECT FROM leases WHERE customer_id = 1") late_dsn=$(find_row_shard current "SELECT FROM leases WHERE customer_id = 2")
open_fan_out_clients
open_client holder "$(get_cluster_status '.routers[1].dsn')"
query_client holder "BEGIN; INSERT INTO leases VALUES (1, 'uncommitted'), (2, 'uncommitted')"
writes="DELETE FROM leases WHERE customer_id = 1 AND name = 'old'; INSERT INTO leases VALUES (2, 'new')"
assert_read() { # LEVEL WRITE_SQL PATTERN
    query_client writer "DELETE FROM leases WHERE name <> 'constant'; INSERT INTO leases VALUES (1, 'old')"
    isolation_level=$1 read_around_writes "SELECT name AS marker FROM leases ORDER BY name" "$2"
    [[ $result =~ ^constant\ constant$3$ ]] || report_fault "at $1 the rows constant constant$3" "$result"
}
assert_read "read committed" "$writes" "( new)?( old)?"
assert_read "read committed" "BEGIN; $writes; COMMIT" " (new|old)"
assert_read "repeatable read" "$writes" "( new| old)?"
assert_read serializable "$writes" "( new| old)?"
