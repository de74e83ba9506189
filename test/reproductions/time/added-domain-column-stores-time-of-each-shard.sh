#!/usr/bin/env bash
# Trigger: ADD COLUMN fills the present rows from the default of a domain, which is now().
# Expected: one time on all shards, and later rows get their own. Actual: each shard's own. WITHOUT_TRIGGER=1 has rows on one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
second_customer=2; has_trigger || second_customer=1
start_cluster <<<"CREATE DOMAIN creation_time AS timestamptz DEFAULT now();
    CREATE TABLE events (customer_id bigint) PARTITION BY LIST (customer_id); CREATE TABLE all_events PARTITION OF events DEFAULT;
    INSERT INTO events VALUES (1), ($second_customer)"
run_sql "ALTER TABLE events ADD added_at creation_time NOT NULL, ADD times creation_time[]" "ALTER TABLE events ADD IF NOT EXISTS added_at creation_time"
assert_sql "count of times" 1 "SELECT count(DISTINCT added_at) FROM events"
assert_sql "count of column defaults" 0 "SELECT count(*) FROM pg_attrdef WHERE adrelid IN ('events'::regclass, 'all_events'::regclass)"
assert_sql "the time of a new row" t "INSERT INTO events VALUES (1) RETURNING added_at = now()"
