#!/usr/bin/env bash
# Trigger: two attached shards have intervals, the higher without a limit. The lower uses three quarters of its own, so both get residue classes.
# It is then restored from an earlier backup, and uses three quarters again. WITHOUT_TRIGGER=1 omits the restore.
# Promise: sequences get residue classes "when a shard has used three quarters of its interval" (attach.md).
# Expected: nextval continues beyond the interval. Actual: the leader skips the sequence, and nextval fails with 2200H.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE numbers MINVALUE $((index * 1000000 + 1)) MAXVALUE $((index ? 9223372036854775807 : 1000000))"
done
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
dsn=${admin_dsns[0]}
wait_for_class() { wait_until 30 is_sql_true "SELECT increment_by > 1 FROM pg_sequences WHERE sequencename = 'numbers'"; }
run_server_program pg_basebackup -N -c fast -d "$dsn" -D "$work_directory/server0/backup"
run_sql "SELECT count(nextval('numbers')) FROM generate_series(1, 800000)"
wait_for_class || fail_setup "the sequence has no residue class"
sleep 2
if [[ -z ${WITHOUT_TRIGGER:-} ]]; then
    stop_server 0 immediate
    rm -rf "$work_directory/server0/data"; mv "$work_directory/server0/backup" "$work_directory/server0/data"
    start_stopped_server 0
fi
run_sql "SELECT count(nextval('numbers')) FROM generate_series(1, 800000)"
wait_for_class || true
assert_sql "count of values" 300000 "SELECT count(nextval('numbers')) FROM generate_series(1, 300000)"
