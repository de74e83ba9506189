#!/usr/bin/env bash
# Trigger: while the first deferred trigger of an autocommit write waits for a lock, the function of the second is replaced by one that counts all rows.
# Expected: the write fails, as on one server. Actual: the function counts one shard's rows, and the write commits.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated first_check <<'SQL'
CREATE TABLE orders (customer_id bigint); CREATE TABLE limits (LIKE orders); CREATE TABLE holds (LIKE orders);
INSERT INTO holds VALUES (1), (2);
CREATE FUNCTION read_limit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM limits WHERE limits.customer_id = NEW.customer_id; RETURN NULL; END';
CREATE FUNCTION check_holds() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE CONSTRAINT TRIGGER first_check AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION read_limit();
CREATE CONSTRAINT TRIGGER second_check AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_holds();
SQL
open_client writer "$dsn"
query_client writer "INSERT INTO orders VALUES (1)"
for shard_dsn in $(get_primary_dsns current); do
    if dsn=$shard_dsn is_sql_true "SELECT count(*) = 1 FROM orders"; then break; fi
done
open_client administrator "$shard_dsn"
query_client administrator "BEGIN; LOCK limits; CREATE OR REPLACE FUNCTION check_holds() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN ASSERT (SELECT count(*) FROM holds) < 2; RETURN NULL; END'"
send_query writer "INSERT INTO orders VALUES (1)"
dsn=$shard_dsn wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'limits'::regclass AND pid IN
    (SELECT pid FROM pg_stat_activity WHERE usename = 'app')" || fail_setup "the write does not wait for table limits"
query_client administrator COMMIT
read_result writer
[[ $result =~ ERROR\ (40001|0A000) ]] || report_fault "SQLSTATE 40001 or a refusal for the write" "${result:-success}"
assert_sql "row count" 1 "SELECT count(*) FROM orders"
