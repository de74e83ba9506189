#!/usr/bin/env bash
# Trigger: during an outage, archive_command exits with status 1 and no message for segments, but stores each history and .probe file.
# The primary moves meanwhile. WITHOUT_TRIGGER=1 makes the outage refuse the .probe files too.
# Expected: after the outage the archive has every segment, or the status reports a gap. Actual: a segment is missing, and nothing says so.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal stored_pattern='*.history|*.probe'
[[ ! ${WITHOUT_TRIGGER:-} ]] || stored_pattern='*.history'
install -d -m 777 "$archive"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting \
    "archive_command=echo %f >>$archive/attempts; case %f in $stored_pattern) ;; *) test ! -e $archive/outage;; esac && test ! -f $archive/%f && cp %p $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
switch_segment() { run_on_layout current "SELECT pg_create_restore_point('switch') IS NULL" "SELECT pg_walfile_name(pg_switch_wal() - 1)"; result=${result#f }; }
is_archived() { run_on_layout current "SELECT pg_reload_conf()"; test -f "$archive/$1"; } # NAME; the reload wakes the archiver
has_retried() { is_archived "$1" || (($(grep -cx "$1" "$archive/attempts") >= 12)); }     # NAME
switch_segment; wait_until 20 is_archived "$result" || fail_setup "the primary does not archive"
touch "$archive/outage"
switch_segment; segment_name=$result
switch_segment
run_pgrekey cluster switchover --host "$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").host')"
: >"$archive/attempts"
sleep 8 # Each agent has then tried its own copy of the segment.
wait_until 10 has_retried "$segment_name" || true
rm "$archive/outage"
wait_until 15 is_archived "$segment_name" || [[ $(get_cluster_status '.health.shards[0].has_archive_gap') == true ]] ||
    report_fault "segment $segment_name in the archive, or a gap in the status" "neither, and the state $(get_cluster_status '.health.shards[0].state')"
