#!/usr/bin/env bash
# Trigger: the new shard's archive_command begins to hang, and 8 segments are pending for 30 s. WITHOUT_TRIGGER=1 makes it fail instead.
# Expected: a refusal (resharding.md, step 6). Actual: `retire` succeeds.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal
install -d -m 777 "$archive"
for shard in shard1_000 shard2_000; do printf '#!/bin/sh\ncp "$@"\n' >"$work_directory/archive_$shard"; chmod 755 "$work_directory/archive_$shard"; done
start_cluster --shards 1 --postgres-setting archive_mode=on --postgres-setting "archive_command=$work_directory/archive_\$PGREKEY_SHARD %p $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
run_on_layout target "SELECT pg_walfile_name(pg_switch_wal())"
wait_until 20 test -f "$archive/$result" || fail_setup "segment $result is not archived"
sleep 1
failure_command="while test -d $archive; do sleep 1; done"
[[ ! ${WITHOUT_TRIGGER:-} ]] || failure_command="echo failed >&2"
printf '#!/bin/sh\n%s; exit 1\n' "$failure_command" >"$work_directory/archive_shard2_000"
for id in {1..8}; do run_sql "INSERT INTO invoices VALUES ($id, 1)"; run_on_layout target "SELECT pg_switch_wal()"; done
sleep 30
run_refusable_pgrekey reshard retire --yes
rm -r "$archive" # Ends the command, so that the shard can stop.
report_fault "a refusal" "a retirement with 8 unarchived segments"
