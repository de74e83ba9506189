#!/usr/bin/env bash
# Trigger: during an outage, archive_command exits with status 1 and no message for WAL segments, as if the archive had room only for history files.
# The primary moves meanwhile. With USES_ALTER_SYSTEM=1, ALTER SYSTEM sets the archive's settings instead of the configuration.
# Expected: after the outage, the archive has every segment. Actual: the failures count as duplicates, and the segments are never archived.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal
install -d -m 777 "$archive"
archive_command="echo %f >>$archive/attempts; case %f in *.history) ;; *) test ! -e $archive/outage;; esac && test ! -f $archive/%f && cp %p $archive/%f"
flags=(--postgres-setting archive_mode=on --postgres-setting "archive_command=$archive_command")
[[ ! ${USES_ALTER_SYSTEM:-} ]] || flags=()
start_cluster --shards 1 --replicas 3 "${flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
replica_dsns=$(get_cluster_status '.shards[0].replicas[].dsn')
if [[ ${USES_ALTER_SYSTEM:-} ]]; then
    for replica_dsn in $replica_dsns; do
        dsn=$replica_dsn run_sql "ALTER SYSTEM SET archive_mode = on" "ALTER SYSTEM SET archive_command = '$archive_command'"
    done
    run_pgrekey cluster down; run_pgrekey cluster up
fi
switch_segment() { run_on_layout current "SELECT pg_create_restore_point('switch') IS NULL" "SELECT pg_walfile_name(pg_switch_wal() - 1)"; result=${result#f }; }
is_archived() { run_on_layout current "SELECT pg_reload_conf()"; test -f "$archive/$1"; } # NAME; the reload wakes the archiver
has_retried() { is_archived "$1" || (($(grep -cx "$1" "$archive/attempts") >= 6)); }      # NAME
switch_segment; wait_until 20 is_archived "$result" || fail_setup "the primary does not archive"
touch "$archive/outage"
switch_segment; segment_name=$result
switch_segment
run_pgrekey cluster switchover --host "$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')"
: >"$archive/attempts"
wait_until 15 has_retried "$segment_name" || true # With the bug, every replica has given up before.
rm "$archive/outage"
wait_until 20 is_archived "$segment_name" || report_fault "segment $segment_name in the archive" "a gap"
switch_segment; wait_until 20 is_archived "$result" || report_fault "a later segment in the archive" "an archiver that stops at a duplicate"
