#!/usr/bin/env bash
# Trigger: one transaction casts a column whose text is 'now' to timestamptz, on two shards.
# Expected: one time. Actual: each shard's own. WITHOUT_TRIGGER=1 calls now().
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE events (customer_id bigint, label text, stored_at timestamptz); INSERT INTO events VALUES (1, 'now'), (2, 'now')"
expression=label::timestamptz; [[ ! ${WITHOUT_TRIGGER:-} ]] || expression='now()'
run_refusable_sql BEGIN "UPDATE events SET stored_at = $expression WHERE customer_id = 1" "UPDATE events SET stored_at = $expression WHERE customer_id = 2" COMMIT
assert_sql "count of times" 1 "SELECT count(DISTINCT stored_at) FROM events"
