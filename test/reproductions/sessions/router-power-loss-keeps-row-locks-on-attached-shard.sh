#!/usr/bin/env bash
# Trigger: the packets between a router and an attached shard are dropped, as by the router's power loss, in two transactions that have locked a row.
# Both are idle. With IS_BUSY=1 the statement of one is still running, so the shard's answer is never acknowledged. Needs root, nft and unshare.
# Expected: both locks end within 60 s. Actual: with the server's default settings they stay for 2 hours, or 15 minutes if busy.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
if [[ ! ${HAS_NAMESPACE:-} ]] && unshare --net true 2>/dev/null; then HAS_NAMESPACE=1 exec unshare --net "$0"; fi
. "$(dirname "$0")/../lib.sh"
[[ ${HAS_NAMESPACE:-} ]] && hash ip nft || fail_setup "the script needs root, ip, nft and unshare"
ip link set dev lo up
start_server 0
attach_servers 0 <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY, total bigint); INSERT INTO orders VALUES (1, 0), (2, 0)"
open_client idle "$dsn"; open_client busy "$dsn"
query_client idle "BEGIN; UPDATE orders SET total = total + 1 WHERE customer_id = 1"
query_client busy "BEGIN; UPDATE orders SET total = total + 1 WHERE customer_id = 2"
dsn=${admin_dsns[0]}
run_sql "SELECT string_agg(client_port::text, ',') FROM pg_stat_activity WHERE usename = 'web' AND backend_xid IS NOT NULL AND state = 'idle in transaction'"
[[ ! ${IS_BUSY:-} ]] || send_query busy "SELECT total, pg_sleep(3) FROM orders WHERE customer_id = 2"
sleep 1
nft -f - <<<"table ip test { chain input { type filter hook input priority 0; tcp sport { $result } drop; tcp dport { $result } drop; }; }"
timeout_seconds=60 try_sql "UPDATE orders SET total = total + 10 RETURNING total" || report_fault "an update of both rows within 60 s" "$result"
assert_equal totals "10 10" "$result"
