#!/usr/bin/env bash
# Trigger: the application's pools keep 48 of an attached shard's 65 connections, and its first clients change to the router.
# Expected: three transactions are open at once through the router, because the server has free connections.
# Actual: the router reserves 21 connections for pgrekey, and fails with 53300.
. "$(dirname "$0")/../lib.sh"
start_server 0 max_connections=65
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
for index in {1..48}; do
    open_client "direct$index" "${admin_dsns[0]}"
    send_query "direct$index" "SELECT 1"
done
for index in {1..48}; do read_result "direct$index"; done
for index in 1 2 3; do
    open_client "routed$index" "$dsn"
    send_query "routed$index" "BEGIN; INSERT INTO invoices VALUES ($index) RETURNING customer_id"
    read_result "routed$index"
    assert_equal "inserted key" "$index" "$result"
done
for index in 1 2 3; do query_client "routed$index" COMMIT; done
assert_sql "row count" 3 "SELECT count(*) FROM invoices"
