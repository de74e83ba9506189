#!/usr/bin/env bash
# Another client creates an unrelated table while a REPEATABLE READ transaction is open on one shard. The controllers are running.
# Promise: migrations.md: COPY and statements with an omitted column list "wait for the map"; they fail only on a router without controllers.
# Expected: the transaction's INSERT succeeds. Actual: 40001 "the router lacks the schema of the latest migration", 2 s after the migration.
# WITHOUT_TRIGGER=1 omits the migration.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<<"CREATE TABLE orders (customer_id bigint, id bigint, created_at timestamptz DEFAULT now(), PRIMARY KEY (customer_id, id))"
open_client writer "$dsn"
query_client writer "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM orders WHERE customer_id = 1"
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || run_sql "CREATE TABLE notes (customer_id bigint PRIMARY KEY)"
sleep 2
send_query writer "INSERT INTO orders VALUES (1, 1) RETURNING id"
read_result writer
assert_equal "inserted id" 1 "$result"
echo "as expected"
