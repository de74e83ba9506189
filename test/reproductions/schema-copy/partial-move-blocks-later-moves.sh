#!/usr/bin/env bash
# Trigger: a table has `CHECK (varchar_column IN (...))`, whose text changes in a dump and restore. `--source-shards` replaces one of two
# shards. WITHOUT_TRIGGER=1 makes the column `text`.
# Expected: a later move can be planned. Actual: the new and the remaining shard have different texts of the constraint for good,
# so every later move is refused.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120 status_type='varchar(20)'
[[ ! ${WITHOUT_TRIGGER:-} ]] || status_type=text
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, status $status_type CHECK (status IN ('open', 'late')))"
run_refusable_pgrekey reshard run --source-shards shard1_000 --shards 1
run_refusable_pgrekey reshard retire --yes
assert_pgrekey reshard plan --key customer_id --shards 3
