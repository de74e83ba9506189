#!/usr/bin/env bash
# Trigger: a shard is restored by operations.md#backups, without the segment of a write to a reference table.
# WITHOUT_TRIGGER=1 archives that segment.
# Expected: the application can repeat the lost write. Actual: the copies differ, and the repeated write fails.
# shellcheck disable=SC2154 # lib.sh and restore.bash assign result and archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
shard=${RESTORED_SHARD:-shard1_000}
start_cluster --reference-table currencies "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
    CREATE TABLE currencies (code text PRIMARY KEY, rate integer)"
run_sql "INSERT INTO invoices VALUES (1), (2)"
take_base_backup "$shard"
run_sql "INSERT INTO currencies VALUES ('EUR', 1)"
[[ -z ${WITHOUT_TRIGGER:-} ]] || archive_wal "$shard"
restore_shard "$shard"
for sql in "DELETE FROM currencies" "INSERT INTO currencies VALUES ('EUR', 1) ON CONFLICT (code) DO UPDATE SET rate = 1"; do
    try_sql "$sql" || echo "$sql: $result"
done
assert_sql "the joined rows" "1|1 2|1" "SELECT customer_id, rate FROM invoices, currencies ORDER BY 1"
