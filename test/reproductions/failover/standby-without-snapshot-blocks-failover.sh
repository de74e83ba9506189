#!/usr/bin/env bash
# Trigger: a standby restarts while a transaction with 70 savepoints is open, and streams and acknowledges commits again. Then the primary's host fails.
# Expected: the two standbys, which have every commit, elect a primary. Actual: no election starts until the primary's host returns.
# The restarted standby accepts no connection, so it answers no probe, and the controller lacks a quorum of witnesses.
# WITHOUT_TRIGGER=1 uses 60 savepoints.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/subtransactions.bash"
savepoint_count=70; [[ ! ${WITHOUT_TRIGGER:-} ]] || savepoint_count=60
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE orders (customer_id bigint, id bigint)"
open_transaction_over_checkpoint "$savepoint_count"
kill -INT "$(get_cluster_status 'first(.shards[0].replicas[] | select(.role == "standby")).pid')" # A fast shutdown; its agent starts it again.
sleep 1
dsn=$(get_primary_dsns current) wait_until 40 is_sql_true "SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming' AND sync_priority > 0" ||
    fail_setup "the standby does not stream again"
run_sql "INSERT INTO orders VALUES (1, 0)"
sleep 2
fail_primary_host
timeout_seconds=12 wait_until "${TIMEOUT_SECONDS:-30}" try_sql "SELECT count(*) FROM orders" || report_fault "a failover within ${TIMEOUT_SECONDS:-30} s" "$(describe_shard)"
assert_equal "row count" 1 "$result"
