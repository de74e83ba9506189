#!/usr/bin/env bash
# Trigger: after `--add-shards` has retired, its source alone is restored from a backup that is older than the move.
# Expected: the repair deletes the rows that have moved. Actual: statements on several shards return each moved row twice.
# WITHOUT_TRIGGER=1 archives the WAL of the move.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
    INSERT INTO invoices SELECT generate_series(1, 100)"
take_base_backup shard1_000; archive_wal shard1_000
backup_segment=$result
run_pgrekey reshard start --wait --add-shards 1
run_pgrekey reshard cutover
run_pgrekey reshard retire --yes
archive_wal shard1_000
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    for path in "$archive/${backup_segment:0:8}"*; do [[ ! ${path##*/} > $backup_segment ]] || rm "$path"; done
fi
restore_without_later_wal shard1_000
timeout_seconds=15 wait_until 60 try_sql "SELECT count(*), count(DISTINCT customer_id) FROM invoices" || fail_setup "the read after the restore: $result"
assert_equal "the rows and their distinct keys" "100|100" "$result"
