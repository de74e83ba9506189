#!/usr/bin/env bash
# Trigger: a view casts a text that is 'now' only at run time, and a statement on two shards compares the result or computes with it.
# Expected: the transaction's time. Actual: each shard's own.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, document jsonb DEFAULT '{"at": "now"}', expires_at timestamptz);
INSERT INTO events VALUES (1), (2);
CREATE VIEW converted AS SELECT customer_id, (document ->> 'at')::timestamptz AS converted_at FROM events;
CREATE VIEW nested AS SELECT converted_at, count(*) AS row_count FROM converted GROUP BY converted_at;
SQL
assert_sql "count of times" 1 "SELECT count(DISTINCT converted_at) FROM converted"
assert_sql "count of rows at now()" 2 "SELECT row_count FROM nested WHERE converted_at = now()"
assert_sql "count of computed times" 1 \
    "UPDATE events SET expires_at = converted_at + interval '1 hour' FROM converted WHERE converted.customer_id = events.customer_id" \
    "SELECT count(DISTINCT expires_at) FROM events"
