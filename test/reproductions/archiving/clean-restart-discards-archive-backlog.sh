#!/usr/bin/env bash
# Trigger: archive_command of a single replica starts with a silent test of the archive's directory, which is absent during
# `cluster down` and `cluster up`. WITHOUT_TRIGGER=1 omits the restart.
# Expected: all 4 pending segments are archived when the directory returns. Actual: they are marked as archived without a copy.
# shellcheck disable=SC2154 # lib.sh assigns work_directory and result.
. "$(dirname "$0")/../lib.sh"
archive=$work_directory/wal segment_names=()
install -d -m 777 "$archive"
start_cluster --shards 1 --postgres-setting archive_mode=on --postgres-setting "archive_command=test -d $archive && cp %p $archive/%f" \
    <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
switch_segment() { run_sql "INSERT INTO invoices VALUES ($1)"; run_on_layout current "SELECT pg_walfile_name(pg_switch_wal())"; } # CUSTOMER_ID
mv "$archive" "$archive.unmounted"
for id in 1 2 3 4; do switch_segment $id; segment_names+=("$result"); done
[[ ${WITHOUT_TRIGGER:-} ]] || { run_pgrekey cluster down; run_pgrekey cluster up; }
sleep 3
mv "$archive.unmounted" "$archive"
switch_segment 5
wait_until 70 test -f "$archive/$result" || fail_setup "segment $result is not archived"
archived_count=0
for name in "${segment_names[@]}"; do [[ ! -f $archive/$name ]] || archived_count=$((archived_count + 1)); done
assert_equal "count of archived segments" 4 "$archived_count"
