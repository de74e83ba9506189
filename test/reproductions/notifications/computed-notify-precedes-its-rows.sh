#!/usr/bin/env bash
# Trigger: a trigger notifies by dynamic SQL that computes the word NOTIFY, and its transaction inserts a job on another shard.
# That shard's backend is suspended after its PREPARE. WITHOUT_TRIGGER=1 has the word as a constant.
# Expected: the notification waits for the job. Actual: the listener gets it, and finds no job.
. "$(dirname "$0")/../lib.sh"
notify_sql="'NOT' || 'IFY jobs'"
[[ ! ${WITHOUT_TRIGGER:-} ]] || notify_sql="'NOTIFY jobs'"
start_cluster --assume-colocated notify_order <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
CREATE TABLE jobs (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
INSERT INTO jobs VALUES (2, 0);
CREATE FUNCTION notify_order() RETURNS trigger LANGUAGE plpgsql AS \$\$BEGIN EXECUTE $notify_sql; RETURN NULL; END\$\$;
CREATE TRIGGER notify_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION notify_order();
SQL
for shard_dsn in $(get_primary_dsns current); do
    if dsn=$shard_dsn is_sql_true "SELECT EXISTS (TABLE jobs)"; then participant_dsn=$shard_dsn; else coordinator_dsn=$shard_dsn; fi
done
open_client listener "$dsn"; open_client writer "$dsn"
query_client listener "LISTEN jobs"
query_client writer "BEGIN; INSERT INTO orders VALUES (1); INSERT INTO jobs VALUES (2, 1)"
dsn=$coordinator_dsn run_sql "SELECT pid FROM pg_locks WHERE relation = 'public.orders'::regclass AND mode = 'RowExclusiveLock'"; coordinator_pid=$result
dsn=$participant_dsn run_sql "SELECT pid FROM pg_locks WHERE relation = 'public.jobs'::regclass AND mode = 'RowExclusiveLock'"; participant_pid=$result
wait_for_backend() { # SHARD_DSN PID CONDITION
    dsn=$1 wait_until 30 is_sql_true "SELECT $3 FROM pg_stat_activity WHERE pid = $2" || fail_setup "backend $2 does not reach $3"
}
has_notification() { query_client listener "SELECT 1"; [[ $result == *'notification "jobs"'* ]]; }

for pid in $(get_cluster_status '.agents[].pid'); do suspend_process "$pid"; done # An agent would commit the prepared part.
suspend_process "$participant_pid"
send_query writer COMMIT
wait_for_backend "$coordinator_dsn" "$coordinator_pid" "state = 'idle in transaction' AND query ~ 'record_authorized_commit'"
suspend_process "$coordinator_pid"; kill -CONT "$participant_pid"
wait_for_backend "$participant_dsn" "$participant_pid" "state = 'idle' AND query ~ '^PREPARE TRANSACTION'"
suspend_process "$participant_pid"; kill -CONT "$coordinator_pid"
wait_until 8 has_notification || exit_with 0 "the notification waits for the job"
assert_sql "count of new jobs" 1 "SELECT count(*) FROM jobs WHERE customer_id = 2 AND id = 1"
