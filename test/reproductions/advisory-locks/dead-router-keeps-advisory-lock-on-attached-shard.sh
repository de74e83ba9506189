#!/usr/bin/env bash
# Trigger: a client waits for an advisory lock on an attached shard, and its router's packets are dropped, as by a power loss.
# The holder then commits, so the shard grants the lock and its answer is never acknowledged. Needs root, nft and unshare.
# Expected: the lock ends within 75 s. Actual: it stays until the kernel's retransmissions end, after about 15 minutes.
# IS_SESSION_LOCK=1 uses pg_advisory_lock.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
if [[ ! ${HAS_NAMESPACE:-} ]] && unshare --net true 2>/dev/null; then HAS_NAMESPACE=1 exec unshare --net "$0"; fi
. "$(dirname "$0")/../lib.sh"
[[ ${HAS_NAMESPACE:-} ]] && hash ip nft || fail_setup "the script needs root, ip, nft and unshare"
ip link set dev lo up
start_server 0
attach_servers 0 <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY, total bigint); INSERT INTO orders VALUES (1, 0)"
lock_sql="SELECT pg_advisory_xact_lock(7)" release_sql=COMMIT
[[ ! ${IS_SESSION_LOCK:-} ]] || lock_sql="SELECT pg_advisory_lock(7)" release_sql="SELECT pg_advisory_unlock(7); COMMIT"
open_client holder "$dsn"; open_client waiter "$dsn"
query_client holder "BEGIN; $lock_sql"
send_query waiter "BEGIN; $lock_sql"
sleep 2
dsn=${admin_dsns[0]} run_sql "SELECT client_port FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
[[ $result ]] || fail_setup "no backend waits for the lock"
waiter_port=$result
nft -f - <<<"table ip test { chain input { type filter hook input priority 0; tcp sport $waiter_port drop; tcp dport $waiter_port drop; }; }"
query_client holder "$release_sql"
dsn=${admin_dsns[0]} wait_until 75 is_sql_true "SELECT count(*) = 0 FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE client_port = $waiter_port" ||
    report_fault "the end of the dead router's lock within 75 s" "a lock that is still held"
