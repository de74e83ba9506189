#!/usr/bin/env bash
# Trigger: one simple query takes a transaction-level advisory lock and updates a row. The lock's backend is terminated during the update.
# Expected: the update does not commit, as in a transaction block. Actual: it commits without a proof of the lock.
# WITHOUT_TRIGGER=1 uses a transaction block.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE counters (customer_id bigint PRIMARY KEY, value bigint)"
run_sql "INSERT INTO counters VALUES (1, 0), (2, 0)"
first_dsn=$(get_primary_dsns current | head -n 1)
dsn=$first_dsn run_sql "SELECT 3 - customer_id FROM counters"
customer_id=$result
query="SELECT pg_advisory_xact_lock(7); UPDATE counters SET value = 1 FROM pg_sleep(5) WHERE customer_id = $customer_id"
[[ ! ${WITHOUT_TRIGGER:-} ]] || query="BEGIN; $query; COMMIT"
"${psql_command[@]}" "$dsn" -c "$query" &>"$work_directory/holder.log" &
is_update_running() { run_on_layout current "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"; [[ $result == *1* ]]; }
wait_until 15 is_update_running || fail_setup "the update has not begun: $(<"$work_directory/holder.log")"
dsn=$first_dsn run_sql "SELECT pg_terminate_backend(pid, 3000) FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 7"
[[ $result == t ]] || fail_setup "the first shard has no holder of the lock: $result"
wait $! || true
assert_sql "the value after a lost lock" 0 "SELECT value FROM counters WHERE customer_id = $customer_id"
