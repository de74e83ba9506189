#!/usr/bin/env bash
# Trigger: the only replica of a shard crashes after the documented archive_command has stored a segment, and before PostgreSQL
# has marked it as archived. The command waits in that interval. WITHOUT_TRIGGER=1 has the same crash with three replicas.
# Expected: archiving continues, because the command exits with status 1 and no message for a duplicate (operations.md, Backups).
# Actual: the archiver retries the duplicate forever, and archives no later segment.
# shellcheck disable=SC2154 # lib.sh assigns work_directory and result.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal delay_file=$work_directory/delay replica_count=1
[[ -z ${WITHOUT_TRIGGER:-} ]] || replica_count=3
install -d -m 777 "$archive"
archive_command="test ! -f $archive/%f && cp %p $archive/%f.\$\$ && sync $archive/%f.\$\$ && mv $archive/%f.\$\$ $archive/%f"
start_cluster --shards 1 --replicas "$replica_count" --postgres-setting archive_mode=on \
    --postgres-setting "archive_command=$archive_command && while test -f $delay_file; do sleep 0.1; done" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
shard_dsn=$(get_primary_dsns current)
dsn=$shard_dsn wait_until 30 is_sql_true "SELECT count(*) = 0 FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'" || fail_setup "files are pending"
touch "$delay_file"
run_on_layout current "SELECT pg_walfile_name(pg_switch_wal())"
wait_until 30 test -f "$archive/$result" || fail_setup "segment $result is not archived"
fail_primary_host
rm "$delay_file"
resume_processes
wait_until 40 try_sql "INSERT INTO invoices VALUES (2) ON CONFLICT DO NOTHING" || fail_setup "no write after the crash: $result"
dsn=$shard_dsn run_sql "SELECT pg_walfile_name(pg_switch_wal())"
segment_name=$result
wait_until 70 test -f "$archive/$segment_name" && exit
run_on_layout current "SELECT failed_count || ' failures of ' || last_failed_wal FROM pg_stat_archiver"
report_fault "segment $segment_name in the archive within 70 s" "$result"
