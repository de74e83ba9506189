#!/usr/bin/env bash
# An attached shard has a synchronous standby and only the required grants. The application creates a table through a router,
# and then reads one row by its primary key with a prepared statement.
# Promise: a router returns an answer that one PostgreSQL server could give.
# Expected: the row. Actual: the migration has dropped pgrekey.check_row_age, so every such read fails with 42883 for good.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0
start_standby 1 0
set_synchronous_standbys "ANY 1 (server0, server1)" 0 1
wait_for_synchronous_standby 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint, id bigint, total int, PRIMARY KEY (customer_id, id))"
attach_shard_dsns "$(format_shard_dsn 0 1)"
run_sql "INSERT INTO invoices VALUES (1, 1, 100)"
echo 'SELECT total FROM invoices WHERE customer_id = :customer AND id = :customer' >"$work_directory/read.sql"
try_reads() { result=$("$POSTGRES_BIN/pgbench" -n -M prepared -t 50 -D customer=1 -f "$work_directory/read.sql" "$dsn" 2>&1 >/dev/null); }
try_reads || fail_setup "reads before the migration: $result"
if has_trigger; then run_sql "CREATE TABLE notes (customer_id bigint PRIMARY KEY)"; fi
try_reads || report_fault "prepared point reads to succeed after the migration" "$result"
