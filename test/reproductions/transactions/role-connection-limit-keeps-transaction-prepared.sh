#!/usr/bin/env bash
# Trigger: on attached shards, the application's role owns no table and has a CONNECTION LIMIT. A router crashes in the commit of a transfer,
# and clients of another router then update the transfer's row.
# Expected: an agent finishes the prepared part within seconds, and the updates continue.
# Actual: the waiting updates use all connections of the role, so the resolver cannot log in as that role, and they wait forever.
# WITHOUT_TRIGGER=1 omits the limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/prepared.bash"
connection_limit=-1; if has_trigger; then connection_limit=12; fi
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "CREATE ROLE store LOGIN PASSWORD 'web' CONNECTION LIMIT $connection_limit"
done
attach_flags=(--role store=WEB_PASSWORD --allow-asynchronous-failover --routers 2)
attach_servers 0 1 <<<"$accounts_schema GRANT ALL ON accounts TO store;"
get_store_dsn() { echo "postgres://store:web@$(get_cluster_status ".routers[$1].address")/shop"; } # ROUTER_INDEX
dsn=$(get_store_dsn 1)
run_sql "INSERT INTO accounts VALUES (1, 0), (2, 0)"
router_pid=$(get_cluster_status '.routers[0].pid')
open_client writer "$(get_store_dsn 0)"
clients=(updater{1..16})
for client in "${clients[@]}"; do open_client "$client" "$dsn"; query_client "$client" "SELECT 1"; done

prepare_transfer "${admin_dsns[1]}" "${admin_dsns[0]}"
for client in "${clients[@]}"; do send_query "$client" "UPDATE accounts SET balance = balance WHERE customer_id = 2 AND balance <= 0"; done
kill -KILL "$router_pid"
sleep 0.5
resume_processes

dsn=${admin_dsns[0]} wait_until 30 is_sql_true "SELECT count(*) = 0 FROM pg_prepared_xacts" ||
    report_fault "no prepared transaction 30 s after the router's crash" "one; $(grep -rh 'cannot resolve' "$PGREKEY_DATA_DIR" --include='*.log' | tail -n 1 | grep -o 'error=.*')"
assert_sql "the sum" 0 "SELECT sum(balance) FROM accounts"
