#!/usr/bin/env bash
# Trigger: a base backup of a source is taken while `--add-shards` streams, as operations.md recommends. After `retire` that shard alone is
# restored, and its archive ends before the cutover. WITHOUT_TRIGGER=1 archives its WAL after the cutover.
# Expected: the repair deletes the rows that have moved. Actual: the restored fence has no closed range, so the repair keeps them, and
# statements on several shards return each moved row twice.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
timeout_seconds=120
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total bigint)"
run_sql "INSERT INTO invoices SELECT generate_series(1, 1000), 1"
run_pgrekey reshard start --wait --add-shards 1
take_base_backup shard1_000; archive_wal shard1_000
run_pgrekey reshard cutover
[[ ! ${WITHOUT_TRIGGER:-} ]] || archive_wal shard1_000
run_pgrekey reshard retire --yes
restore_without_later_wal shard1_000
timeout_seconds=15 wait_until 60 try_sql "SELECT count(*), count(DISTINCT customer_id) FROM invoices" || true
assert_equal "the rows and their distinct keys" "1000|1000" "$result"
