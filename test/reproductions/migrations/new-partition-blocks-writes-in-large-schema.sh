#!/usr/bin/env bash
# Trigger: another table has 400 daily partitions when a migration adds one partition to a small table.
# Expected: while the migration holds its lock, it reads no definition of those partitions. Actual: it reads all, and writes wait for that.
# The script counts the scans of the catalogs, which unlike the writes' latency do not depend on the machine's load.
. "$(dirname "$0")/../lib.sh"
partition_count=400 max_scans_per_partition=30
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, tenant_id bigint, day int, note text) PARTITION BY LIST (day);
CREATE TABLE history (customer_id bigint, tenant_id bigint, day int, id bigint, amount numeric, note text,
    PRIMARY KEY (customer_id, tenant_id, day, id)) PARTITION BY LIST (day);
SQL
count_scans_under_lock() { # DAY; sets scan_count. The INSERT makes the router check the catalogs, as COMMIT does.
    local query="SELECT sum(seq_scan + coalesce(idx_scan, 0)) FROM pg_stat_xact_sys_tables"
    run_sql BEGIN "CREATE TABLE events_$1 PARTITION OF events FOR VALUES IN ($1)" "$query" "INSERT INTO events VALUES (1, 1, $1)" "$query" COMMIT
    scan_count=$((${result#* } - ${result% *}))
    ((scan_count > 0)) || fail_setup "the counters of the transaction are $result"
}
count_scans_under_lock 1
initial_scan_count=$scan_count
for ((day = 0; day < partition_count; day++)); do echo "CREATE TABLE history_$day PARTITION OF history FOR VALUES IN ($day);"; done |
    "${psql_command[@]}" -v ON_ERROR_STOP=1 --single-transaction --file - "$dsn"
count_scans_under_lock 2
scans_per_partition=$(((scan_count - initial_scan_count) / partition_count))
((scans_per_partition <= max_scans_per_partition)) ||
    report_fault "at most $max_scans_per_partition scans of the catalogs for each unchanged partition" "$scans_per_partition"
assert_sql "the row count" 2 "SELECT count(*) FROM events"
echo "$scans_per_partition scans of the catalogs for each unchanged partition"
