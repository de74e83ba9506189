#!/usr/bin/env bash
# Trigger: one ALTER TABLE fills columns from now(), from a function that calls it, and from one that reads CURRENT_TIMESTAMP.
# Expected: the transaction's time everywhere, and the client's defaults. Actual: each shard's own time. WITHOUT_TRIGGER=1 has rows on one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
second_customer=2; has_trigger || second_customer=1
start_cluster <<<"CREATE TABLE events (customer_id bigint); INSERT INTO events VALUES (1), ($second_customer)"
assert_sql "count of equal times" 2 BEGIN \
    "CREATE FUNCTION call_now() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN now(); END'" \
    "CREATE FUNCTION read_keyword() RETURNS timestamptz LANGUAGE sql STABLE RETURN CURRENT_TIMESTAMP" \
    "ALTER TABLE events ADD a timestamptz DEFAULT call_now(), ADD b timestamptz DEFAULT read_keyword(), ADD c timestamptz DEFAULT now()" \
    "SELECT count(*) FROM events WHERE a = now() AND b = now() AND c = now() AND current_setting('search_path') NOT LIKE '%pgrekey%'" COMMIT
assert_sql "defaults" "call_now() read_keyword() now()" "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'events'::regclass ORDER BY adnum"
