#!/usr/bin/env bash
# Trigger: one network link fails, between a router and the host of the first shard's primary, while a session of that router holds pg_advisory_lock. No shard fails over.
# Expected: the lock has one holder, or the first holder ends with 57P01 before it commits again.
# Actual: the shard drops the lock after about 20 s, and the router does not notice. A second session gets it, and the first overwrites that session's acknowledged update on the second shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/machines.bash"
create_machines
start_deployment --shards 2 <<<"CREATE TABLE counters (customer_id bigint PRIMARY KEY, value bigint NOT NULL)"
read -r lock_host other_host < <(get_cluster_status '[.shards[].replicas[] | select(.role == "primary").host] | join(" ")')
[[ $lock_host != "$other_host" ]] || fail_setup "both primaries are on $lock_host"
run_sql "INSERT INTO counters VALUES (1, 0), (2, 0)"
dsn=$(get_primary_dsns current | tail -n 1) run_sql "SELECT customer_id FROM counters"
condition_sql="customer_id = $result"
open_client first "$(get_cluster_status '.routers[1].dsn')"; open_client second "$dsn"
query_client first "SELECT pg_advisory_lock(1)"
query_client first "SELECT value FROM counters WHERE $condition_sql"

[[ ${WITHOUT_TRIGGER:-} ]] || drop_packets client2 "$lock_host"
try_second_lock() { sleep 0.5; query_client second "SELECT pg_try_advisory_lock(1)"; [[ $result == t ]]; }
wait_until 40 try_second_lock || exit_with 0 "the first session has kept the lock"
query_client second "UPDATE counters SET value = 0 + 1 WHERE $condition_sql"
sleep 10
send_query first "UPDATE counters SET value = 0 + 1 WHERE $condition_sql RETURNING 'committed'"
read -r -t 30 -u "${client_outputs[first]}" reply || reply="no reply within 30 s"
run_sql "SELECT value FROM counters WHERE $condition_sql"
[[ $reply != committed ]] || report_fault "57P01 for the first holder" "two acknowledged increments under the same lock, and the value $result"
