#!/usr/bin/env bash
# Two attached servers have different time zones in postgresql.conf, and pgrekey's role has ALTER ROLE mover SET timezone = 'UTC'.
# Promise: attach.md, attach refuses unequal session defaults. Expected: a refusal, or each shard's own date.
# Actual: attach accepts them, and the router applies one shard's time zone to both.
# WITHOUT_TRIGGER=1 omits the role's setting.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1 "timezone='Asia/Tokyo'"
for index in 0 1; do
    [[ ${WITHOUT_TRIGGER:-} == 1 ]] || dsn=${admin_dsns[index]} run_sql "ALTER ROLE mover SET timezone = 'UTC'"
done
attach_servers 0 1 <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY, created_at timestamptz)"
run_sql "INSERT INTO orders VALUES (1, '2020-01-01 20:00+00'), (2, '2020-01-01 20:00+00')"
assert_sql "the dates" "2020-01-02 2020-01-01" "SELECT created_at::date FROM orders ORDER BY customer_id"
echo "as expected"
