#!/usr/bin/env bash
# Trigger: a transaction inserts on the second shard, then takes pg_advisory_xact_lock, then checks a limit with a read on the first shard, and commits.
#   The first shard's primary crashes during that COMMIT, which a deferred trigger slows down.
# Expected: the next holder sees the first holder's row, or the first holder fails. Actual: both succeed and exceed the limit of one booking.
# WITHOUT_TRIGGER=1 takes the lock before the insert. WITHOUT_FAULT=1 omits the crash.
. "$(dirname "$0")/../lib.sh"
start_cluster --replicas 3 <<'SCHEMA'
CREATE TABLE bookings (customer_id bigint, seat int, delay float8);
CREATE FUNCTION check_booking() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(NEW.delay); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER check_booking AFTER INSERT ON bookings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_booking();
SCHEMA
run_sql "INSERT INTO bookings VALUES (1, 0, 0), (2, 0, 0)"
second_dsn=$(get_primary_dsns current | tail -n 1)
dsn=$second_dsn run_sql "SELECT customer_id FROM bookings"
second_customer=$result first_customer=$((3 - result))
postmaster_pid=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").pid')
open_client first "$dsn"; open_client second "$dsn"
query_client first BEGIN
[[ ! ${WITHOUT_TRIGGER:-} ]] || query_client first "SELECT pg_advisory_xact_lock(7)"
query_client first "INSERT INTO bookings VALUES ($second_customer, 7, 6)"
query_client first "SELECT pg_advisory_xact_lock(7)"
query_client first "SELECT count(*) FROM bookings WHERE customer_id = $first_customer AND seat = 7"
send_query first COMMIT
dsn=$second_dsn wait_until 30 is_sql_true "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep'" || fail_setup "COMMIT has not begun"
[[ ${WITHOUT_FAULT:-} ]] || { kill -KILL "$postmaster_pid" $(pgrep -P "$postmaster_pid"); sleep 1.5; }
query_client second "BEGIN; SELECT pg_advisory_xact_lock(7)"
query_client second "SELECT count(*) FROM bookings WHERE customer_id = $second_customer AND seat = 7"
seen_count=$result
((seen_count)) || query_client second "INSERT INTO bookings VALUES ($first_customer, 7, 0)"
query_client second COMMIT
read -r -t 30 -u "${client_outputs[first]}" first_reply || true
assert_sql "bookings of seat 7 (first COMMIT: ${first_reply/END_OF_RESULT/success}; second holder saw $seen_count):" 1 "SELECT count(*) FROM bookings WHERE seat = 7"
