#!/usr/bin/env bash
# Trigger: the new shard has archived one file, and then the program of its archive_command disappears (status 127), as after a removed
# package or mount. The old shard still archives. In the control the program fails with status 1 instead.
# Promise: "`retire` is refused while the old shards archive their WAL and a new one does not" (resharding.md, step 6).
# Expected: a refusal. Actual: `retire` succeeds, because pg_stat_archiver counts no failure for a status above 125.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal
install -d -m 777 "$archive"
for shard in shard1_000 shard2_000; do printf '#!/bin/sh\ncp "$1" "$2"\n' >"$work_directory/archive_$shard"; chmod 755 "$work_directory/archive_$shard"; done
start_cluster --shards 1 --postgres-setting archive_mode=on --postgres-setting "archive_command=$work_directory/archive_\$PGREKEY_SHARD %p $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
run_on_layout target "SELECT pg_walfile_name(pg_switch_wal())"
wait_until 20 test -f "$archive/$result" || fail_setup "segment $result is not archived"
sleep 1
if [[ ${WITHOUT_TRIGGER:-} ]]; then printf '#!/bin/sh\necho failed >&2; exit 1\n' >"$work_directory/archive_shard2_000"; else rm "$work_directory/archive_shard2_000"; fi
run_sql "INSERT INTO invoices VALUES (1, 1)"
run_on_layout target "SELECT pg_walfile_name(pg_switch_wal())"; segment_name=$result
sleep 5
run_refusable_pgrekey reshard retire --yes
[[ -f $archive/$segment_name ]] || report_fault "a refusal" "a retirement, although segment $segment_name of shard2_000 cannot be archived"
