#!/usr/bin/env bash
# Trigger: attached shards have the application roles batch and store, which own no table. An operator disables the login of batch.
# A router then crashes in the commit of a transfer of store.
# Expected: an agent finishes the prepared part within seconds.
# Actual: the resolver tries the roles in order and stops at the failed login of batch. The part stays prepared, and its row stays locked.
# WITHOUT_TRIGGER=1 keeps the login of batch.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/prepared.bash"
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "CREATE ROLE batch LOGIN PASSWORD 'web'; CREATE ROLE store LOGIN PASSWORD 'web'"
done
attach_flags=(--role batch=WEB_PASSWORD --role store=WEB_PASSWORD --allow-asynchronous-failover --routers 2)
attach_servers 0 1 <<<"$accounts_schema GRANT ALL ON accounts TO batch, store;"
get_store_dsn() { echo "postgres://store:web@$(get_cluster_status ".routers[$1].address")/shop"; } # ROUTER_INDEX
dsn=$(get_store_dsn 1)
run_sql "INSERT INTO accounts VALUES (1, 0), (2, 0)"
if has_trigger; then for index in 0 1; do dsn=${admin_dsns[index]} run_sql "ALTER ROLE batch NOLOGIN"; done; fi

router_pid=$(get_cluster_status '.routers[0].pid')
open_client writer "$(get_store_dsn 0)"
prepare_transfer "${admin_dsns[1]}" "${admin_dsns[0]}"
kill -KILL "$router_pid"
resume_processes

dsn=${admin_dsns[0]} wait_until 30 is_sql_true "SELECT count(*) = 0 FROM pg_prepared_xacts" ||
    report_fault "no prepared transaction 30 s after the router's crash" "one; $(grep -rh 'cannot resolve' "$PGREKEY_DATA_DIR" --include='*.log' | tail -n 1 | grep -o 'error=.*')"
assert_sql "the sum" 0 "SELECT sum(balance) FROM accounts"
