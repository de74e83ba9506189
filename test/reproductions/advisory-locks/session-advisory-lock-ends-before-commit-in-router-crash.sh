#!/usr/bin/env bash
# Trigger: a client holds pg_advisory_lock and commits an update on a shard other than the first. Its router is killed while that shard's
# backend has not yet finished the COMMIT. The backend is suspended only to make that moment easy to hit.
# Expected: the next holder, on another router, reads the same counter twice. Actual: it gets the lock before the previous holder's
# commit takes effect, so the counter changes under its lock. WITHOUT_TRIGGER=1 uses pg_advisory_xact_lock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --routers 2 <<<"CREATE TABLE counters (customer_id bigint PRIMARY KEY, last_number integer); INSERT INTO counters VALUES (1, 0), (2, 0)"
shard_dsn=$(get_primary_dsns current | tail -n 1)
dsn=$shard_dsn run_sql "SELECT customer_id FROM counters"
condition="customer_id = $result" lock_function=pg_advisory_xact_lock
if has_trigger; then lock_function=pg_advisory_lock; fi
router_pid=$(get_cluster_status '.routers[0].pid')
open_client first "$dsn"
open_client second "$(get_cluster_status '.routers[1].dsn')"
query_refusable_client first "BEGIN; SELECT $lock_function(7); UPDATE counters SET last_number = 1 WHERE $condition"
dsn=$shard_dsn run_sql "SELECT pid, client_port, inet_server_port() FROM pg_stat_activity JOIN pg_locks USING (pid)
    WHERE relation = 'counters'::regclass AND mode = 'RowExclusiveLock'"
IFS='|' read -r backend_pid client_port server_port <<<"$result"
((backend_pid > 1 && router_pid > 1)) || fail_setup "invalid backend_pid $backend_pid or router_pid $router_pid"
suspend_process "$backend_pid"
send_query first COMMIT
has_unread_bytes() {
    grep -sE "$(printf ':%04X [0-9A-F]+:%04X 01 ' "$server_port" "$client_port")" /proc/net/tcp |
        awk '$5 !~ /:0+$/ { found = 1 } END { exit !found }'
}
wait_until 15 has_unread_bytes || fail_setup "backend $backend_pid received no COMMIT within 15 s"
kill -KILL "$router_pid"
send_query second "BEGIN; SELECT $lock_function(7) \\g /dev/null
SELECT last_number FROM counters WHERE $condition"
wait_until 8 read -r -t 0 -u "${client_outputs[second]}" || true # A correct lock is not granted before the backend resumes.
resume_processes
read_client_or_accept_refusal second
first_number=$result
dsn=$shard_dsn wait_until 15 is_sql_true "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = $backend_pid" ||
    fail_setup "backend $backend_pid did not exit"
query_refusable_client second "SELECT last_number FROM counters WHERE $condition"
assert_equal "under one advisory lock the second read to return" "$first_number" "$result"
