#!/usr/bin/env bash
# Trigger: a standby worker waits in pg_advisory_lock (leader election) while the operator retires the old layout.
#   The leader's session ends with 57P01, as documented. It reconnects and takes the lock again. No fault is needed.
# Promise: sql.md "Advisory locks" (if their shard is retired, the session ends with 57P01); guarantees.md 3.
# Expected: only one client has the lock. Actual: the waiter gets it on the retired shard, and the leader on the new one.
# WITHOUT_TRIGGER=1 omits the retirement.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE jobs (customer_id bigint, tenant_id bigint)"
run_move
open_client leader "$dsn"; open_client waiter "$dsn"
query_client leader "SELECT pg_advisory_lock(7)"
send_query waiter "SELECT pg_advisory_lock(7)"
sleep 0.5
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || run_pgrekey reshard retire --yes
sleep 2
send_query leader "SELECT pg_advisory_unlock(7)"
read -r -t 10 -u "${client_outputs[waiter]}" waiter_reply || waiter_reply="no reply"
[[ ! $waiter_reply ]] || exit_with 0 "the waiter got: $waiter_reply"
assert_sql "after the waiter's successful pg_advisory_lock, another client's pg_try_advisory_lock:" f "SELECT pg_try_advisory_lock(7)"
echo "as expected"
