#!/usr/bin/env bash
# Trigger: in a drill, the only standby is promoted, and neither server has synchronous_standby_names. `cluster attach` lists only the standby.
# Expected: the command fails, and the primary keeps serving. With the bug, the routers would lose the primary's later commits.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns and result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0 wal_keep_size=64MB
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
start_standby 1 0
set_synchronous_standbys server1 0; wait_for_synchronous_standby 0
attach_shard_dsns "$(format_shard_dsn 0 1)"
set_synchronous_standbys "" 0
dsn=${admin_dsns[0]} wait_until 20 is_sql_true "SELECT current_setting('synchronous_standby_names') = ''" || fail_setup "the reload: $result"
dsn=${admin_dsns[1]} run_sql "SELECT pg_promote()"
run_sql "INSERT INTO invoices VALUES (1)"
! try_pgrekey cluster attach --role web=WEB_PASSWORD --shard "$(format_shard_dsn 1)" && [[ $result == *"synchronous_standby_names is empty"* ]] ||
    report_fault "an error about synchronous_standby_names" "$result"
assert_sql "row count" 1 "SELECT count(*) FROM invoices"
