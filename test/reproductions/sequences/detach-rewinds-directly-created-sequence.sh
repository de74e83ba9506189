#!/usr/bin/env bash
# Trigger: the application's migration tool creates a table with a serial key on each attached shard, and its direct clients insert rows.
# The operator then runs `cluster detach`; there is no move. WITHOUT_TRIGGER=1 creates the table before the attachment.
# Promise: clients may keep connecting directly, and detach "restores the schema and the sequences' scheme".
# Expected: no shard issues one of its own values again. Actual: detach restarts one shard's sequence, and its inserts fail with 23505.
. "$(dirname "$0")/../lib.sh"
table_sql="CREATE TABLE jobs (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)"
schema="CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
if [[ ${WITHOUT_TRIGGER:-} ]]; then schema+="; $table_sql"; attach_flags+=(--assume-unique all); fi
format_insert() { echo "INSERT INTO jobs (customer_id) SELECT $1 FROM generate_series(1, $2)"; } # SHARD_INDEX ROW_COUNT
start_server 0; start_server 1
attach_servers 0 1 <<<"$schema"
for index in 0 1; do # The shards have used different numbers of values when the leader finds the sequence.
    [[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[index]} run_sql "SET ROLE web" "$table_sql; $(format_insert $index $((index + 1)))"
done
dsn=${admin_dsns[0]} wait_until 12 is_sql_true "SELECT increment_by > 1 FROM pg_sequences WHERE sequencename = 'jobs_id_seq'" || true
sleep 1
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "$(format_insert $index 100)"; done
assert_pgrekey cluster detach --yes
for index in 0 1; do
    dsn=${admin_dsns[index]} try_sql "SET ROLE web" "$(format_insert $index 100)" || report_fault "unused values on server $index after detach" "$result"
done
