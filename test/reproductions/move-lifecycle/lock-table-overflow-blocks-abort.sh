#!/usr/bin/env bash
# Trigger: attached shards have one partition for each 6.3 entries of their lock table. The application can lock all partitions at once.
# Promise: abort "works in every phase" (docs/resharding.md), and guarantee 5.
# Expected: abort finishes, or the plan refuses the move. Actual: the move stays in `aborting` with "out of shared memory" (53200).
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
start_servers_with_small_lock_table
if has_trigger; then partition_count=$((lock_capacity * 10 / 63)); else partition_count=$((lock_capacity / 12)); fi
attach_servers_with_large_schema <<SQL
CREATE TABLE events (customer_id bigint, tenant_id bigint, day date, note text, PRIMARY KEY (customer_id, tenant_id, day)) PARTITION BY RANGE (day);
SELECT format('CREATE TABLE events_%s PARTITION OF events FOR VALUES FROM (%L) TO (%L)', n, date '2020-01-01' + n, date '2020-01-02' + n)
FROM generate_series(1, $partition_count) n \gexec
SQL
run_sql "INSERT INTO events VALUES (1, 1, '2020-01-02'), (2, 1, '2020-01-03')" "UPDATE events SET note = 'checked'"
timeout_seconds=60 start_move --shards 1
timeout_seconds=30 assert_reshard_command abort
assert_sql "row count" 2 "SELECT count(*) FROM events"
