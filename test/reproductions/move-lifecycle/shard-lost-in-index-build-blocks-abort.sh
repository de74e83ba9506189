#!/usr/bin/env bash
# Trigger: before any cut, a new shard is lost for good while CREATE INDEX CONCURRENTLY runs through a router, which can take hours.
# A snapshot on the old shard stands for that duration. The control lets the build finish first.
# Promise 5: until `retire`, `abort` restores the old layout; it needs a new shard only for the ranges that this owns.
# Expected: `abort` finishes. Actual: it waits for ever for the failed migration. No DDL runs again, and the old shard's slot retains WAL.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1; start_server 2
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount integer, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices SELECT n, n FROM generate_series(1, 50) AS n"
start_move --target "${mover_dsns[1]}" --target "${mover_dsns[2]}" "${attach_flags[@]}"
open_client reader "${admin_dsns[0]}"; open_client migration "$dsn"
query_client reader "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM invoices"
send_query migration "CREATE INDEX CONCURRENTLY invoices_amount ON invoices (amount)"
dsn=${admin_dsns[0]} wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_stat_progress_create_index" || fail_setup "no build has begun"
if [[ ${WITHOUT_TRIGGER:-} ]]; then query_client reader COMMIT; read_result migration; fi
run_server_program pg_ctl stop -m immediate -D "$work_directory/server2/data" >/dev/null
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then query_client reader COMMIT; read_result migration; fi
timeout_seconds=25 assert_pgrekey reshard abort --skip-verification
