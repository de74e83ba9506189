#!/usr/bin/env bash
# A router gets SIGTERM while JDBC clients run single INSERTs, so that some commit at the drain timeout.
# Expected: no row of an INSERT that failed with 57P01. Actual: some of them are stored, so a client that repeats them writes them twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster --replicas 3 --routers 2 <<<"CREATE TABLE payments (customer_id bigint, id bigint)"
query_mode=extended
has_trigger || query_mode=simple # No Sync follows the statement.
run_java_client DrainedWriters.java "$dsn" "$query_mode" "$(get_cluster_status '.routers[0].pid')"
[[ $result ]] || exit_with 0 "no INSERT failed with 57P01"
failed_count=$(wc -l <<<"$result") failed_keys=$(paste -sd , <<<"$result")
dsn=$(get_cluster_status '.routers[1].dsn')
run_sql "SELECT count(*) FROM payments WHERE (customer_id, id) IN ($failed_keys)"
((result == 0)) || report_fault "no row for the $failed_count INSERTs that failed with 57P01" "$result rows"
