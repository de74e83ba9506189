#!/usr/bin/env bash
# Trigger: a deferred trigger refuses a second booking of a seat. Each of two clients inserts that booking, locks a row on another shard
# to serialize the checks, and runs SET CONSTRAINTS ALL IMMEDIATE before its COMMIT. There is no fault.
# Expected: one booking for each seat. Actual: only COMMIT waits for the previous holder's prepared part before it fires the deferred
# triggers, so both bookings commit. WITHOUT_TRIGGER=1 leaves the check to the COMMIT.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --replicas 3 --assume-colocated check_seat <<'SQL'
CREATE TABLE events (customer_id bigint PRIMARY KEY); INSERT INTO events VALUES (1);
CREATE TABLE bookings (customer_id bigint, seat int);
CREATE FUNCTION check_seat() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT count(*) FROM bookings WHERE customer_id = NEW.customer_id AND seat = NEW.seat) > 1 THEN RAISE 'the seat is booked'; END IF;
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER check_seat AFTER INSERT ON bookings DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_seat();
SQL
check_sql=''; if has_trigger; then check_sql='SET CONSTRAINTS ALL IMMEDIATE;'; fi
open_client first "$dsn"; open_client second "$dsn"
lock_sql="SELECT FROM events WHERE customer_id = 1 FOR UPDATE; $check_sql COMMIT"
for seat in {1..200}; do
    for client in first second; do
        query_client "$client" "BEGIN; SELECT FROM events WHERE customer_id = 1 AND false FOR UPDATE; INSERT INTO bookings VALUES (2, $seat)"
    done
    for client in first second; do send_query "$client" "$lock_sql"; done
    for client in first second; do read_result "$client"; done
done
assert_sql "the number of bookings of 200 seats to be" 200 "SELECT count(*) FROM bookings"
