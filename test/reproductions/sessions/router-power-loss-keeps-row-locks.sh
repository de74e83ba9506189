#!/usr/bin/env bash
# Trigger: a router's machine loses power while a statement of an open transaction is running, so the shard's answer is never acknowledged. Needs root.
# Expected: the row lock ends with the keepalive timeout of 20 s, and another router can write the row within 60 s.
# Actual: TCP sends no keepalive while data is unacknowledged, and tcp_user_timeout is not set, so the lock stays for tcp_retries2, about 15 minutes.
# WITHOUT_TRIGGER=1 lets the statement finish before the power loss.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/machines.bash"
create_machines
start_deployment --shards 1 <<<"CREATE TABLE orders (customer_id bigint, total bigint); INSERT INTO orders VALUES (1, 0)"
open_client application "$(get_cluster_status '.routers[1].dsn')"
query_client application "BEGIN; UPDATE orders SET total = total + 1 WHERE customer_id = 1"
send_query application "SELECT total, pg_sleep(1) FROM orders WHERE customer_id = 1"
if [[ ${WITHOUT_TRIGGER:-} ]]; then read_result application; fi
sleep 0.5
power_off client2
start_time=$SECONDS
timeout_seconds=${LOCK_TIMEOUT_SECONDS:-60} try_sql "UPDATE orders SET total = total + 10 WHERE customer_id = 1 RETURNING total" ||
    report_fault "an update through the other router within ${LOCK_TIMEOUT_SECONDS:-60} s" "$result"
assert_equal total 10 "$result"
echo "the update waited $((SECONDS - start_time)) s"
