#!/usr/bin/env bash
# Trigger: while a SELECT on both shards starts, a client of another router deletes a row, commits, and inserts its replacement on the other shard.
# The reader's backends on that shard are suspended only to make that moment easy to hit. WITHOUT_TRIGGER=1 writes in one transaction.
# Expected: at most one row, because the table never has two. Actual: the SELECT returns both.
. "$(dirname "$0")/../lib.sh"
start_cluster --routers 2 <<<"CREATE TABLE leases (customer_id bigint PRIMARY KEY); INSERT INTO leases VALUES (1), (2)"
first_dsn=$(get_primary_dsns current | head -n 1) last_dsn=$(get_primary_dsns current | tail -n 1)
dsn=$last_dsn run_sql "TABLE leases"
new_id=$result old_id=$((3 - result)) read_sql="SELECT customer_id FROM leases ORDER BY 1"
run_sql "DELETE FROM leases WHERE customer_id = $new_id"
open_client reader "$dsn"; open_client writer "$(get_cluster_status '.routers[1].dsn')"
query_client reader "$read_sql"
backends="FROM pg_stat_activity WHERE usename = 'app'"
dsn=$last_dsn run_sql "SELECT pid $backends"
for backend_pid in $result; do suspend_process "$backend_pid"; done
dsn=$first_dsn run_sql "SELECT now()"
start_time=$result
send_query reader "$read_sql"
dsn=$first_dsn wait_until 10 is_sql_true "SELECT bool_or(query_start > '$start_time' AND state ~ 'idle') $backends" ||
    fail_setup "the first shard did not run the SELECT"
writes="DELETE FROM leases WHERE customer_id = $old_id; INSERT INTO leases VALUES ($new_id)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || writes="BEGIN; $writes; COMMIT"
send_query writer "$writes"
wait_until 3 read -r -t 0 -u "${client_outputs[writer]}" || true # A correct writer may wait for the reader.
resume_processes
read_result writer
[[ -z $result ]] || fail_setup "replace the row: $result"
read_result reader
[[ $result =~ ^[12]?$ ]] || report_fault "at most one row" "$result"
