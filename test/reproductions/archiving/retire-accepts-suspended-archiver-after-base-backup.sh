#!/usr/bin/env bash
# Trigger: the operator takes the new shard's base backup, so its last archived file is a backup history file. Its idle archiver
# then gets SIGSTOP, and 8 segments become pending. WITHOUT_TRIGGER=1 omits the base backup.
# Expected: a refusal (resharding.md, step 6). Actual: `retire` succeeds, because last_archived_wal is not the name of a segment.
# shellcheck disable=SC2154 # lib.sh assigns work_directory and result.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal
install -d -m 777 "$archive"
start_cluster --shards 1 --postgres-setting archive_mode=on --postgres-setting "archive_command=cp %p $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
run_on_layout target "SELECT pg_walfile_name(pg_switch_wal())"
wait_until 20 test -f "$archive/$result" || fail_setup "segment $result is not archived"
[[ ${WITHOUT_TRIGGER:-} ]] || "$POSTGRES_BIN/pg_basebackup" --dbname "$(get_primary_dsns target)" --pgdata "$work_directory/backup" --checkpoint fast
dsn=$(get_primary_dsns target) wait_until 30 is_sql_true "SELECT wait_event = 'ArchiverMain' FROM pg_stat_activity WHERE backend_type = 'archiver'" ||
    fail_setup "the archiver is not idle"
run_on_layout target "SELECT pid FROM pg_stat_activity WHERE backend_type = 'archiver'"
suspend_process "$result"
for id in {1..8}; do run_sql "INSERT INTO invoices VALUES ($id, 1)"; run_on_layout target "SELECT pg_walfile_name(pg_switch_wal())"; done
segment_name=$result
run_refusable_pgrekey reshard retire --yes
[[ -f $archive/$segment_name ]] || report_fault "a refusal" "a retirement with 8 unarchived segments"
