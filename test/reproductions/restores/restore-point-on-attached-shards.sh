#!/usr/bin/env bash
# Trigger: a restore point is set on attached shards, whose own tools take the backups.
# Expected: the command names the missing grant, and then writes one name to the WAL of every shard. Actual: there was no such command.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY)"
try_pgrekey cluster backup --directory "$work_directory/backups" || true
[[ $result == *"its own tools"* ]] || report_fault "a refusal of the base backups" "$result"
try_pgrekey cluster restore-point || true
[[ $result == *"grant EXECUTE on pg_create_restore_point"* ]] || report_fault "the missing grant" "$result"
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "GRANT EXECUTE ON FUNCTION pg_create_restore_point TO mover"; done
assert_pgrekey cluster restore-point; point=$result
for index in 0 1; do
    wait_until 20 grep -rqF "$point" "$work_directory/server$index/data/pg_wal" || report_fault "point $point on server $index" "none"
done
