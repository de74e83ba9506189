#!/usr/bin/env bash
# Trigger: an earlier release has moved half of the ranges while a client reads an attached old shard directly. The cluster is then upgraded.
# Expected: the session ends and its login is denied, the routers keep serving, and `abort` admits it again. Actual: it keeps reading.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/caveats.bash"
. "$(dirname "$0")/../support/upgrade.bash"
has_session_ended() { ! try_query_client reader "SELECT 1"; }
use_first_release
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id)); INSERT INTO invoices VALUES (1, 1)"
reader_dsn=${admin_dsns[0]/postgres@/web@}
start_move
run_pgrekey reshard cutover --percent 50
open_client reader "$reader_dsn"; query_client reader "SELECT 1"
upgrade_cluster
wait_until 20 has_session_ended || report_fault "the end of the direct session" "an open session"
! dsn=$reader_dsn try_sql "SELECT 1" || report_fault "a denied login" "a session"
assert_sql "through the router the tenant" 2 "INSERT INTO invoices VALUES (2, 2)" "SELECT tenant_id FROM invoices WHERE customer_id = 2"
assert_pgrekey reshard abort
dsn=$reader_dsn assert_sql "after the abort the row count" 2 "SELECT count(*) FROM invoices"
