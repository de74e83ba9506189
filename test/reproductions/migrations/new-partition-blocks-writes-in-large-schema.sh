#!/usr/bin/env bash
# Trigger: another table has 1,460 daily partitions when a migration adds one partition to a small table.
# Expected: the small table's writes wait about as long as without those partitions. Actual: they wait for seconds.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, tenant_id bigint, day date, note text) PARTITION BY RANGE (day);
CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM ('2030-01-01') TO ('2030-01-02');
CREATE TABLE history (customer_id bigint, tenant_id bigint, day date, id bigint, amount numeric, note text,
    PRIMARY KEY (customer_id, tenant_id, day, id)) PARTITION BY RANGE (day);
SQL
write_sql="INSERT INTO events VALUES (1, 1, '2030-01-01')"
measure_write_latency "$write_sql" "CREATE TABLE events_2 PARTITION OF events FOR VALUES FROM ('2030-01-02') TO ('2030-01-03')"
baseline_ms=$max_latency_ms
if has_trigger; then partition_count=1460; else partition_count=2; fi
for ((day = 0; day < partition_count; day++)); do
    echo "CREATE TABLE history_$day PARTITION OF history FOR VALUES FROM (date '2020-01-01' + $day) TO (date '2020-01-02' + $day);"
done | "${psql_command[@]}" -v ON_ERROR_STOP=1 --single-transaction --file - "$dsn"
measure_write_latency "$write_sql" "CREATE TABLE events_3 PARTITION OF events FOR VALUES FROM ('2030-01-03') TO ('2030-01-04')"
assert_similar_latency "$baseline_ms"
