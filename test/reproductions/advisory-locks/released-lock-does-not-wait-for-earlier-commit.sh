#!/usr/bin/env bash
# Trigger: the connection of a holder's lock ends while its COMMIT is blocked. Another session takes the lock, releases it, and reads.
# Expected: the read waits for that commit. Actual: it misses the row. WITHOUT_TRIGGER=1 keeps the lock during the read.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE bookings (customer_id bigint);
CREATE TABLE gates (customer_id bigint);
CREATE FUNCTION pass_gate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM gates WHERE customer_id = NEW.customer_id; RETURN NULL; END';
CREATE CONSTRAINT TRIGGER pass_gate AFTER INSERT ON bookings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pass_gate();
SQL
shard_dsn=$(get_primary_dsns current)
open_client first "$dsn"; open_client second "$dsn"; open_client gate "$shard_dsn"
query_client first "BEGIN; SELECT pg_advisory_xact_lock(7); INSERT INTO bookings VALUES (1)"
query_client gate "BEGIN; LOCK public.gates"
send_query first COMMIT
dsn=$shard_dsn wait_until 30 is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'public.gates'::regclass AND NOT granted" ||
    fail_setup "COMMIT has not begun"
dsn=$shard_dsn run_sql "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 AND objid = 7"
query_client second "SELECT pg_advisory_lock(7)"
[[ ${WITHOUT_TRIGGER:-} ]] || query_client second "SELECT pg_advisory_unlock(7)"
send_query second "SELECT count(*) AS booking_count FROM bookings WHERE customer_id = 1"
dsn=$shard_dsn wait_until 30 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity
    WHERE wait_event = 'advisory' OR state = 'idle' AND query LIKE '%booking\_count%'" || true
query_client gate COMMIT
read_result second
assert_equal "count of bookings" 1 "$result"
