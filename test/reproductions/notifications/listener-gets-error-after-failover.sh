#!/usr/bin/env bash
# Trigger: a shard fails over while a client listens through a router.
# Expected: the idle session ends with 57P01, and a new one receives notifications. Actual: LISTEN is refused with 0A000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE events (customer_id bigint PRIMARY KEY)"
assert_listen first "$dsn" changes
fail_primary_host
wait_until 30 try_sql "NOTIFY changes, 'missed'" || fail_setup "no failover: $result"
assert_listen second "$dsn" changes
run_sql "NOTIFY changes, 'later'"
wait_until 10 has_notification later second || report_fault "the notification after the failover" "none within 10 s"
send_query first "SELECT 1"
read -r -t 30 -u "${client_outputs[first]}" result
[[ $result == *"57P01: terminating connection because it can have missed notifications"* ]] || report_fault "SQLSTATE 57P01" "$result"
