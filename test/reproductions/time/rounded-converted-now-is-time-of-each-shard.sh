#!/usr/bin/env bash
# Trigger: a transaction on two shards converts the text 'now' without a cast, and stores it in a column that rounds it.
# Expected: one time, or a refusal. Actual: each shard's own time.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE events (customer_id bigint, label text DEFAULT 'now', stored_at timestamptz(3)); INSERT INTO events VALUES (1), (2)"
update="UPDATE events SET stored_at = (json_populate_record(events, json_build_object('stored_at', label))).stored_at WHERE customer_id"
assert_sql_or_refusal "count of times" 1 BEGIN "$update = 1" "SELECT FROM pg_sleep(0.002)" "$update = 2" COMMIT \
    "SELECT count(DISTINCT stored_at) FROM events"
