#!/usr/bin/env bash
# Trigger: the function of a deferred trigger is replaced directly on each shard between a write and its COMMIT, by one that counts all rows.
# Expected: the commit fails, as on one server. Actual: the function counts one shard's rows, and the write commits.
. "$(dirname "$0")/../lib.sh"
schema=''
for index in 1 2 3; do
    schema+="CREATE TABLE orders$index (customer_id bigint);
        CREATE FUNCTION check_limit$index() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER check_limit AFTER INSERT ON orders$index INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_limit$index();"
done
start_cluster <<<"$schema CREATE TABLE holds (customer_id bigint); INSERT INTO holds VALUES (1), (2)"
open_client writer "$dsn"
assert_failed_commit() { # INDEX ISOLATION_LEVEL VALUES
    local write="BEGIN ISOLATION LEVEL $2; INSERT INTO orders$1 VALUES $3"
    query_client writer "$write; COMMIT"
    query_client writer "$write"
    run_on_layout current "CREATE OR REPLACE FUNCTION check_limit$1() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN ASSERT (SELECT count(*) FROM holds) < 2; RETURN NULL; END'"
    query_client writer "SELECT FROM holds WHERE customer_id = 1" # A new lock makes the backend load the new function.
    send_query writer COMMIT
    read_result writer
    [[ $result == *'ERROR 40001'* ]] || report_fault "SQLSTATE 40001 for the commit of $3 at $2" "${result:-success}"
}
assert_failed_commit 1 "READ COMMITTED" "(1)"
assert_failed_commit 2 "REPEATABLE READ" "(1)"
assert_failed_commit 3 "READ COMMITTED" "(1), (2)"
