#!/usr/bin/env bash
# Trigger: a session holds pg_advisory_lock through a router that has lost the controllers. The first shard's primary goes silent, and the shard fails over.
# Expected: the session ends with 57P01 before it commits again. Actual: two sessions hold the lock, and one overwrites the other's acknowledged update on the second shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster --replicas 3 <<<"CREATE TABLE counters (customer_id bigint PRIMARY KEY, value bigint NOT NULL)"
run_sql "INSERT INTO counters VALUES (1, 0), (2, 0)"
dsn=$(get_primary_dsns current | tail -n 1) run_sql "SELECT customer_id FROM counters"
condition_sql="customer_id = $result"
start_proxied_router
open_client first "$extra_dsn"; open_client second "$dsn"
query_client first "SELECT pg_advisory_lock(1)"
query_client first "SELECT value FROM counters WHERE $condition_sql"

[[ ${WITHOUT_TRIGGER:-} ]] || kill "$proxy_pid"
get_first_primary_pid() { get_cluster_status '.shards[0].replicas[] | select(.role == "primary").pid'; }
postmaster_pid=$(get_first_primary_pid)
agent_pid=$(get_cluster_status '(.shards[0].replicas[] | select(.role == "primary").host) as $host | .agents[] | select(.name == $host).pid')
for pid in "$agent_pid" "$postmaster_pid" $(pgrep -P "$postmaster_pid"); do suspend_process "$pid"; done
has_new_primary() { local pid; pid=$(get_first_primary_pid); [[ $pid && $pid != "$postmaster_pid" ]]; }
wait_until 40 has_new_primary || fail_setup "the first shard did not fail over"

query_client second "SELECT pg_advisory_lock(1)"
query_client second "SELECT value FROM counters WHERE $condition_sql"
query_client second "UPDATE counters SET value = $result + 1 WHERE $condition_sql"
sleep 3
send_query first "UPDATE counters SET value = 0 + 1 WHERE $condition_sql RETURNING 'committed'"
read -r -t 30 -u "${client_outputs[first]}" reply || fail_setup "the first holder got no reply within 30 s"
run_sql "SELECT value FROM counters WHERE $condition_sql"
[[ $reply != committed ]] || report_fault "57P01 for the first holder" "two acknowledged increments under the same lock, and the value $result"
