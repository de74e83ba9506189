#!/usr/bin/env bash
# Trigger: a direct client is connected to the old shard when the administrator sets its role to NOLOGIN before the move, as a rotation of
# credentials does. WITHOUT_TRIGGER=1 leaves the role unchanged.
# Expected: the first cut ends the session. Actual: only the sessions of roles with LOGIN are ended, so it reads outdated rows after `retire`.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns, client_outputs and result.
. "$(dirname "$0")/../lib.sh"
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE ROLE reports LOGIN IN ROLE pg_read_all_data"
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total integer, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1, 10)"
open_client direct "${admin_dsns[0]/postgres@/reports@}"
query_client direct "SELECT total FROM invoices"
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[0]} run_sql "ALTER ROLE reports NOLOGIN"
run_move --shards 1
run_pgrekey reshard retire --yes
run_sql "UPDATE invoices SET total = 99 WHERE tenant_id = 1"
dsn=${admin_dsns[0]} wait_until 12 is_sql_true "SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'reports'" && exit_with 0 "the session has ended"
query_client direct "SELECT total FROM invoices"
assert_equal "an ended session, or the total" 99 "$result"
