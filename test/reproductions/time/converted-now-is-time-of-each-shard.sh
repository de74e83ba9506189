#!/usr/bin/env bash
# Trigger: jsonb_populate_record converts the text 'now' to a time without a cast, on two shards.
# Expected: one time. Actual: each shard's own. WITHOUT_TRIGGER=1 casts the text.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, document jsonb DEFAULT '{"stored_at": "now"}', stored_at timestamptz);
INSERT INTO events VALUES (1), (2);
SQL
expression='(jsonb_populate_record(events, document)).stored_at'; [[ ! ${WITHOUT_TRIGGER:-} ]] || expression="(document ->> 'stored_at')::timestamptz"
run_refusable_sql BEGIN "UPDATE events SET stored_at = $expression WHERE customer_id = "{1,2} COMMIT
assert_sql "count of times" 1 "SELECT count(DISTINCT stored_at) FROM events"
