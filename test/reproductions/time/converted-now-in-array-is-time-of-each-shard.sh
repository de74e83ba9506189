#!/usr/bin/env bash
# Trigger: a transaction on two shards converts the text 'now' to an element of an array, which the row trigger does not compare.
# Expected: one time, or a refusal. Actual: each shard's own time.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE events (customer_id bigint, label text DEFAULT 'now', times timestamptz[]); INSERT INTO events VALUES (1), (2)"
update="UPDATE events SET times = (json_populate_record(events, json_build_object('times', ARRAY[label]))).times WHERE customer_id"
assert_sql_or_refusal "count of times" 1 BEGIN "$update = 1" "$update = 2" COMMIT "SELECT count(DISTINCT times) FROM events"
