#!/usr/bin/env bash
# Trigger: open transactions hold every connection but the reserve, and a fan-out reads a table with a key under --assume-unique.
# Expected: the count. Actual: an error after the hold timeout, if the check of that key keeps the read from using the reserve.
. "$(dirname "$0")/../lib.sh"
PGREKEY_SHARD_CONNECTIONS=2 start_cluster --assume-unique all <<<"CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL)"
for customer_id in 1 2; do
    open_client "writer_$customer_id" "$dsn"
    query_client "writer_$customer_id" "BEGIN; INSERT INTO invoices VALUES ($customer_id, $customer_id)"
done
assert_sql "outside a transaction the count" 0 "SELECT count(*) FROM invoices"
send_query writer_1 "SELECT count(*) FROM invoices"
read_result writer_1
assert_equal "in a transaction the count" 1 "$result"
