#!/usr/bin/env bash
# Trigger: after the last cut, an old shard is lost for good while CREATE INDEX CONCURRENTLY runs through a router, which can take hours.
# A snapshot on the other old shard stands for that duration. The control lets the build finish first.
# Promise: "If an old shard is lost for good after the last cut, run `retire --skip-verification`".
# Expected: the command finishes. Actual: it waits for ever for the failed migration, and so do all DDL and all writes to reference tables.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount integer, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT n, n FROM generate_series(1, 50) AS n"
run_move
open_client reader "${admin_dsns[0]}"; open_client migration "$dsn"
query_client reader "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM invoices"
send_query migration "CREATE INDEX CONCURRENTLY invoices_amount ON invoices (amount)"
dsn=${admin_dsns[0]} wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_stat_progress_create_index" || fail_setup "no build has begun"
if [[ ${WITHOUT_TRIGGER:-} ]]; then query_client reader COMMIT; read_result migration; fi
run_server_program pg_ctl stop -m immediate -D "$work_directory/server1/data" >/dev/null
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then query_client reader COMMIT; read_result migration; fi
timeout_seconds=25 assert_pgrekey reshard retire --yes --skip-verification
