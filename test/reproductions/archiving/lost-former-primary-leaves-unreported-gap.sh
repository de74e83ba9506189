#!/usr/bin/env bash
# Trigger: during an outage of the archive, the standbys delete an unarchived segment, since max_slot_wal_keep_size is low.
# The primary then switches over, and the former primary's host is lost. WITHOUT_TRIGGER=1 keeps that host.
# Expected: after the outage the archive has that segment, or the status reports a gap. Actual: neither.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal
install -d -m 777 "$archive"
start_cluster --shards 1 --replicas 3 --postgres-setting archive_mode=on --postgres-setting wal_keep_size=4MB \
    --postgres-setting max_slot_wal_keep_size=8MB --postgres-setting "archive_command=test ! -f $archive/%f && cp %p $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
switch_segment() { run_on_layout current "SELECT pg_create_restore_point('switch') IS NULL" "SELECT pg_walfile_name(pg_switch_wal() - 1)"; result=${result#f }; }
is_archived() { run_on_layout current "SELECT pg_reload_conf()"; test -f "$archive/$1"; } # NAME; the reload wakes the archiver
is_archived_or_reported() { is_archived "$1" || [[ $(get_cluster_status '.health.shards[0].has_archive_gap') == true ]]; } # NAME
has_deleted_segment() { # STANDBY_DSN NAME
    run_on_layout current CHECKPOINT
    dsn=$1 run_sql CHECKPOINT
    dsn=$1 is_sql_true "SELECT min(name) > '$2' FROM pg_ls_waldir() WHERE length(name) = 24"
}
read -r former_host agent_pid data_directory < <(get_cluster_status '(.shards[0].replicas[] | select(.role == "primary")) as $primary
    | "\($primary.host) \(.agents[] | select(.name == $primary.host).pid) \($primary.data_directory)"')

chmod 555 "$archive"
switch_segment; segment_name=$result
for _ in {1..12}; do switch_segment; done
for standby_dsn in $(get_cluster_status '.shards[0].replicas[] | select(.role == "standby").dsn'); do
    wait_until 60 has_deleted_segment "$standby_dsn" "$segment_name" || fail_setup "a standby keeps segment $segment_name"
done
run_pgrekey cluster switchover --host "$former_host"
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    suspend_process "$agent_pid"
    run_server_program pg_ctl stop -m immediate -D "$data_directory" &>/dev/null || true # The agent may not have restarted it yet.
fi
chmod 777 "$archive"
switch_segment; wait_until 60 is_archived "$result" || fail_setup "the new primary does not archive"
wait_until 4 is_archived_or_reported "$segment_name" || report_fault "the segment in the archive, or a gap in the status" "neither for $segment_name"
