#!/usr/bin/env bash
# Trigger: ADD COLUMN fills the present rows from a STABLE function that returns now().
# Expected: one time on all shards. Actual: each shard's own. WITHOUT_TRIGGER=1 calls now() itself.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE events (customer_id bigint); INSERT INTO events VALUES (1), (2);
    CREATE FUNCTION read_time() RETURNS timestamptz LANGUAGE plpgsql STABLE AS 'BEGIN RETURN now(); END'"
expression='read_time()'; [[ ! ${WITHOUT_TRIGGER:-} ]] || expression='now()'
run_refusable_sql "ALTER TABLE events ADD added_at timestamptz DEFAULT $expression"
assert_sql "count of times" 1 "SELECT count(DISTINCT added_at) FROM events"
