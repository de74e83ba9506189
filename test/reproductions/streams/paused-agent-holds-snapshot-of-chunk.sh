#!/usr/bin/env bash
# Checks a time limit.
# Trigger: the agent is suspended while a backend sends it a chunk. statement_timeout does not interrupt a backend that waits for its socket.
# Expected: with a limit of 2 s, no snapshot of the copy is left after 12 s.
# Actual: the backend keeps its snapshot and its lock on the table for as long as the agent is suspended, so vacuum and migrations wait.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, body text, PRIMARY KEY (customer_id, tenant_id, id))"
run_sql "INSERT INTO invoices SELECT 1, id % 20, id, repeat('x', 100000) FROM generate_series(1, 3000) AS id"
shard_dsn=$(get_primary_dsns current)
agent_pid=$(get_cluster_status '(.shards[0].replicas[] | select(.role == "primary")) as $primary | .agents[] | select(.name == $primary.host).pid')
((agent_pid > 1)) || fail_setup "invalid agent_pid $agent_pid"
run_pgrekey reshard throttle --max-snapshot-age 2s
run_refusable_pgrekey reshard start --key tenant_id --shards 1
copy_sessions="FROM pg_stat_activity WHERE query LIKE '%COPY (SELECT%' AND pid <> pg_backend_pid()"
suspend_agent_in_chunk() {
    dsn=$shard_dsn is_sql_true "SELECT count(*) > 0 $copy_sessions AND state = 'active'" || return 1
    [[ ! ${WITHOUT_TRIGGER:-} ]] || return 0
    suspend_process "$agent_pid"
    sleep 0.3
    dsn=$shard_dsn is_sql_true "SELECT count(*) > 0 $copy_sessions AND wait_event = 'ClientWrite'" && return
    resume_processes
    return 1
}
wait_until 40 suspend_agent_in_chunk || fail_setup "no chunk was being sent within 40 s"
sleep 12
dsn=$shard_dsn assert_sql "count of old snapshots" 0 "SELECT count(*) $copy_sessions AND backend_xmin IS NOT NULL AND xact_start < now() - interval '10 s'"
