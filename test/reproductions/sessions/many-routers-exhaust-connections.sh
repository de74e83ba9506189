#!/usr/bin/env bash
# Trigger: 14 routers serve two roles during a move, with max_connections = 100. That is the proportion of 42 routers and the default of 300.
# Expected: the move finishes without a client error, and a third of the connections stays free for it and the administrator.
# Actual: the routers' idle connections lock out the move with 53300.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --routers 14 --port 0 --postgres-setting max_connections=100 <<'SQL'
CREATE ROLE reporter LOGIN PASSWORD 'reporter';
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total bigint, PRIMARY KEY (customer_id, tenant_id));
GRANT SELECT, UPDATE ON invoices TO reporter;
INSERT INTO invoices SELECT id, id, 0 FROM generate_series(1, 1000) AS id;
SQL
printf '%s\n' '\set id random(1, 1000)' 'UPDATE invoices SET total = total + 1 WHERE customer_id = :id AND tenant_id = :id;' >"$work_directory/load.sql"
for router_dsn in $(get_cluster_status '.routers[].dsn'); do
    for client_dsn in "$router_dsn" "${router_dsn%%//*}//reporter:reporter@${router_dsn#*@}"; do
        dsn=$client_dsn run_sql "UPDATE invoices SET total = 1 WHERE customer_id = 1 AND tenant_id = 1"
        "$POSTGRES_BIN/pgbench" -n -M prepared -R 3 -T 300 -f "$work_directory/load.sql" "$client_dsn" &>>"$work_directory/load.log" &
    done
done
timeout_seconds=90 assert_pgrekey reshard start --shards 1 --key tenant_id --wait
assert_pgrekey reshard cutover
for layout in current target; do
    dsn=$(get_primary_dsns $layout) wait_until 30 is_sql_true "SELECT count(*) <= 67 FROM pg_stat_activity
        WHERE backend_type = 'client backend' AND application_name NOT LIKE 'pgrekey%'" || report_fault "at most 67 sessions of routers" "$result"
done
! grep -q error "$work_directory/load.log" || report_fault "no client error" "$(grep -m 1 error "$work_directory/load.log")"
