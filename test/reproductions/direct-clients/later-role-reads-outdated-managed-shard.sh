#!/usr/bin/env bash
# Trigger: a role is created after the first cut, so it has missed that cut's denial, as all roles of a cluster that is upgraded after it have.
# It logs in to a managed old shard, and after `abort` to a new one.
# Expected: both outdated shards deny it, and the serving shard admits it. Actual: it reads both.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
is_login_denied() { ! dsn=$1 try_sql "SELECT 1" && [[ $result == *connect_to_a_pgrekey_router* ]]; } # DSN
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards=1
old_dsn=$(format_role_dsn reports "$(get_primary_dsns current)") new_dsn=$(format_role_dsn reports "$(get_primary_dsns target)")
for layout in current target; do run_on_layout $layout "CREATE ROLE reports LOGIN PASSWORD '$verifier' IN ROLE pg_read_all_data"; done
wait_until 20 is_login_denied "$old_dsn" || report_fault "a denied login to the old shard" "$result"
assert_pgrekey reshard abort
is_login_denied "$new_dsn" || report_fault "a denied login to the new shard of the aborted move" "$result"
dsn=$old_dsn assert_sql "on the serving shard the row count" 0 "SELECT count(*) FROM invoices"
