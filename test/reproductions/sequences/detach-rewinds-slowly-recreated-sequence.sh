#!/usr/bin/env bash
# Trigger: the application's migration tool creates a table with a serial key on each attached shard, and later drops and creates it again.
# It waits 3 s after each shard. Direct clients insert rows, and the operator runs `cluster detach`. WITHOUT_TRIGGER=1 creates the table only once.
# Promise: no sequence value is issued twice, and detach "restores the schema and the sequences' scheme".
# Expected: no shard issues one of its own values again. Actual: detach restarts one shard's sequence, and its inserts fail with 23505.
. "$(dirname "$0")/../lib.sh"
table_sql="CREATE TABLE jobs (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)"
format_insert() { echo "INSERT INTO jobs (customer_id) SELECT $1 FROM generate_series(1, $2)"; } # SHARD_INDEX ROW_COUNT
create_tables() {
    for index in 0 1; do
        dsn=${admin_dsns[index]} run_sql "SET ROLE web" "DROP TABLE IF EXISTS jobs; $table_sql; $(format_insert $index $((index + 1)))"
        sleep 3
    done
    dsn=${admin_dsns[0]} wait_until 12 is_sql_true "SELECT increment_by > 1 FROM pg_sequences WHERE sequencename = 'jobs_id_seq'" || true
    sleep 1
}
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
create_tables
[[ ${WITHOUT_TRIGGER:-} ]] || create_tables
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "$(format_insert $index 100)"; done
assert_pgrekey cluster detach --yes
for index in 0 1; do
    dsn=${admin_dsns[index]} try_sql "SET ROLE web" "$(format_insert $index 100)" || report_fault "unused values on server $index after detach" "$result"
done
