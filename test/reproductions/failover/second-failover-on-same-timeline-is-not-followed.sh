#!/usr/bin/env bash
# The primary crashes, a standby is promoted, and it crashes too before the other standby has followed it. That standby is promoted next.
# Without a WAL archive it chooses the same timeline ID. Every condition of docs/attach.md#failover holds, and no commit is lost.
# Expected: the routers follow the new primary. Actual: they keep using the dead one until an operator repeats `cluster attach`.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 wal_keep_size=48MB wal_retrieve_retry_interval=200ms
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total int)" "INSERT INTO invoices VALUES (1, 100)"
start_standby 1 0; start_standby 2 0
set_synchronous_standbys "ANY 1 (server0, server1, server2, server3)" 0 1 2
wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1 2)"
stop_server 0 fast
sleep 1.1
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
    sleep 1
    stop_server 1 immediate
    sleep 1.1
fi
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
start_standby 3 2
wait_for_synchronous_standby 2
wait_until 25 is_sql_true "SELECT total = 100 FROM invoices WHERE customer_id = 1" || report_fault "total 100" "$result"
