#!/usr/bin/env bash
# Trigger: roles that pgrekey's login can and cannot alter use an attached shard and its standby. The shard fails over between the cutover and `abort`.
# Expected: from the cutover to the abort, only the administrator, monitoring and a consumer have sessions there, besides the router.
# The abort restores the privileges and settings. Actual: every role keeps reading the outdated shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/caveats.bash"
. "$(dirname "$0")/../support/standbys.bash"
role_names='postgres exporter warehouse web worker reports analyst'
assert_admitted_roles() { # LABEL SERVER_INDEX EXPECTED_NAMES
    local name admitted_names=()
    for name in $role_names; do
        if dsn=${admin_dsns[$2]/postgres@/$name@} try_sql "SELECT 1"; then admitted_names+=("$name"); fi
    done
    assert_equal "$1 the admitted roles" "$3" "${admitted_names[*]}"
}
access_sql="SELECT array_agg(entry::text ORDER BY entry::text), (SELECT count(*) FROM pg_db_role_setting)
    FROM pg_database, unnest(coalesce(datacl, acldefault('d', datdba))) AS entry WHERE datname = 'shop'"
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE ROLE exporter LOGIN IN ROLE pg_monitor; CREATE ROLE warehouse LOGIN REPLICATION;
    CREATE ROLE worker LOGIN PASSWORD 'web'; CREATE ROLE reports LOGIN; CREATE ROLE analyst LOGIN IN ROLE pg_monitor, pg_read_all_data" \
    "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1); GRANT SELECT ON invoices TO warehouse, worker, reports" "$access_sql"
original_access=$result
start_standby 1 0
set_synchronous_standbys 'ANY 1 (server0, server1)' 0 1
wait_for_synchronous_standby 0
run_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 1 --port "$(find_free_port)" \
    --role web=WEB_PASSWORD --role worker=WEB_PASSWORD --shard "$(format_shard_dsn 0 1)"
dsn=$(get_cluster_status '.routers[0].dsn')
open_client routed "$dsn"; query_client routed "SELECT pg_advisory_lock(1)" # The session ends with the router's connection to the old shard.
open_client exporter "${admin_dsns[0]/postgres@/exporter@}"; query_client exporter "SELECT 1"
open_client reports "${admin_dsns[1]/postgres@/reports@}"; query_client reports "SELECT 1"
start_move --shards=1
assert_pgrekey reshard cutover --percent 50
! try_query_client reports "SELECT count(*) FROM invoices" || report_fault "the end of the session on the standby" "$result"
try_query_client exporter "SELECT 1" || report_fault "an open session for monitoring" "$result"
try_query_client routed "SELECT pg_advisory_unlock(1)" || report_fault "an open session through the router" "$result"
assert_admitted_roles "after the first cut" 0 "postgres exporter warehouse"
assert_pgrekey reshard cutover # It compares the privileges of both layouts.
assert_pgrekey reshard rollback
switch_over 0 1
assert_admitted_roles "after the failover" 1 "postgres exporter warehouse"
dsn=${dsn/web:/worker:} assert_sql "through the router the row count" 1 "SELECT count(*) FROM invoices"
assert_pgrekey reshard abort
assert_admitted_roles "after the abort" 1 "$role_names"
dsn=${admin_dsns[1]} assert_sql "the privileges and the count of settings" "$original_access" "$access_sql"
