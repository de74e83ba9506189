#!/usr/bin/env bash
# Trigger: between the snapshots of an aggregate, a key under --assume-unique leaves one shard, and the other gets a text that is equal in the column's collation.
# Expected: the row counts once. Actual: twice, if the logged key is compared in the default collation.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/fanout.bash"
start_cluster --routers 2 --assume-unique all <<'SQL'
CREATE TABLE accounts (customer_id bigint NOT NULL, name text COLLATE "tr-x-icu");
CREATE UNIQUE INDEX ON accounts (lower(name));
SQL
run_sql "INSERT INTO accounts VALUES (1, 'early'), (2, 'late'), (1, 'ILIK')"
early_dsn=$(find_row_shard current "SELECT FROM accounts WHERE name = 'early'")
late_dsn=$(find_row_shard current "SELECT FROM accounts WHERE name = 'late'")
open_fan_out_clients
read_around_writes "SELECT count(*) AS marker FROM accounts" \
    "DELETE FROM accounts WHERE customer_id = 1 AND name = 'ILIK'; INSERT INTO accounts VALUES (2, 'ILIK')"
assert_equal "the count" 3 "$result"
