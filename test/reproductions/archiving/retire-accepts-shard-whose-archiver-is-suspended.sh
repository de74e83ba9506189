#!/usr/bin/env bash
# Trigger: the new shard's idle archiver gets SIGSTOP, and 8 segments become pending. WITHOUT_TRIGGER=1 omits the signal.
# Expected: a refusal, or no pending segment (resharding.md, step 6). Actual: `retire` succeeds, because the wait event stays ArchiverMain.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal
install -d -m 777 "$archive"
start_cluster --shards 1 --postgres-setting archive_mode=on --postgres-setting "archive_command=cp %p $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
run_on_layout target "SELECT pg_walfile_name(pg_switch_wal())"
wait_until 20 test -f "$archive/$result" || fail_setup "segment $result is not archived"
sleep 2
run_on_layout target "SELECT pid FROM pg_stat_activity WHERE backend_type = 'archiver'"
[[ ${WITHOUT_TRIGGER:-} ]] || suspend_process "$result"
for id in {1..8}; do run_sql "INSERT INTO invoices VALUES ($id, 1)"; run_on_layout target "SELECT pg_walfile_name(pg_switch_wal())"; done
segment_name=$result
sleep 5
run_refusable_pgrekey reshard retire --yes
[[ -f $archive/$segment_name ]] || report_fault "a refusal" "a retirement with 8 unarchived segments"
