#!/usr/bin/env bash
# Trigger: the listener's router loses the controllers just before a cutover. Through another router, a transaction then inserts an order
# and a job on different new shards, and notifies. The job's shard takes 20 ms for a flush. WITHOUT_TRIGGER=1 keeps the link to the controllers.
# Expected: a read through the healthy router finds the job after each notification, or the listening session ends with 57P01 first.
# Actual: the stale router skips the wait for the prepared part, because its map shows that shard without a range, so the job is missing.
# shellcheck disable=SC2154 # proxiedrouter.bash assigns extra_dsn and proxy_pid.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE jobs (customer_id bigint, tenant_id bigint, id bigint, PRIMARY KEY (customer_id, tenant_id, id))"
run_sql "INSERT INTO jobs SELECT 1, tenant_id, -1 FROM generate_series(1, 20) AS tenant_id"
start_proxied_router
start_move --shards 2
tenant_ids=()
for shard_dsn in $(get_primary_dsns target); do dsn=$shard_dsn run_sql "SELECT min(tenant_id) FROM jobs"; tenant_ids+=("$result"); done
dsn=$shard_dsn run_sql "ALTER SYSTEM SET commit_delay = 20000" "ALTER SYSTEM SET commit_siblings = 0" "SELECT pg_reload_conf()"
run_pgrekey reshard verify
cat >"$work_directory/client.py" <<'PYTHON'
import os, signal, subprocess, sys, threading
import psycopg

listener = psycopg.connect(sys.argv[1], autocommit=True)
sender, reader = (psycopg.connect(sys.argv[2], autocommit=True) for _ in range(2))
listener.execute("LISTEN jobs")
if not os.environ.get("WITHOUT_TRIGGER"):
    os.kill(int(sys.argv[3]), signal.SIGTERM)
subprocess.run([os.environ["PGREKEY"], "reshard", "cutover"], check=True, capture_output=True)
missed_count = notification_count = 0
for job_id in range(20):
    sql = f"INSERT INTO jobs VALUES (1, {sys.argv[4]}, {job_id}); INSERT INTO jobs VALUES (1, {sys.argv[5]}, {job_id}); NOTIFY jobs"
    thread = threading.Thread(target=sender.execute, args=(sql,))
    thread.start()
    try:
        next(listener.notifies())
    except psycopg.OperationalError:
        break
    notification_count += 1
    missed_count += reader.execute(f"SELECT FROM jobs WHERE tenant_id = {sys.argv[5]} AND id = {job_id}").rowcount == 0
    thread.join()
print(missed_count, notification_count)
PYTHON
result=$(timeout 90 /usr/bin/python3 "$work_directory/client.py" "$extra_dsn" "$dsn" "$proxy_pid" "${tenant_ids[@]}" 2>&1) || fail_setup "$result"
read -r missed_count notification_count <<<"$result"
((notification_count > 0)) || fail_setup "the listening session ended before the first notification"
assert_equal "a count of notifications without a visible job, out of $notification_count, of" 0 "$missed_count"
