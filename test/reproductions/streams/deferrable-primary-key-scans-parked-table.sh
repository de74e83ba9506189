#!/usr/bin/env bash
# Trigger: a table's primary key is DEFERRABLE, and one statement updates 40,000 of its rows during a move.
# Expected: the stream reads a few heap blocks for each row. Actual: it scans a growing parked table, which has no index, for each.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/production.bash"
start_cluster <<SQL
CREATE TABLE lines (customer_id bigint, tenant_id bigint, position int, amount int,
    PRIMARY KEY (customer_id, tenant_id, position) $(if has_trigger; then echo DEFERRABLE; fi));
INSERT INTO lines SELECT n % 100, n % 7, n, 0 FROM generate_series(1, 40000) n;
SQL
start_move --shards 1
use_block_counters
assert_bounded_reads target lines 40000 "UPDATE lines SET amount = 1"
