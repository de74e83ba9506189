#!/usr/bin/env bash
# A DELETE with a subquery on another table waits for one row's lock. Meanwhile one transaction replaces another row
# (DELETE and INSERT of the same primary key) and removes it from that other table.
# Promise: guarantees.md 6: a statement sees all or none of a transaction; 1: an acknowledged write survives.
# Expected: the new row survives, as it does in PostgreSQL in every order. Actual: the DELETE sees the new row and the old expiry, and deletes it.
# WITHOUT_TRIGGER=1 joins on the shard key too, so that the statement is not gathered.
. "$(dirname "$0")/../lib.sh"
columns=id
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || columns="customer_id, id"
start_cluster <<<"CREATE TABLE tokens (customer_id bigint, id bigint, secret text, PRIMARY KEY (customer_id, id));
    CREATE TABLE expiries (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id))"
run_sql "INSERT INTO tokens VALUES (1, 1, 'old'), (1, 2, 'old'), (2, 3, 'old')" "INSERT INTO expiries VALUES (1, 1), (1, 2), (2, 3)"
open_client holder "$dsn"
open_client cleaner "$dsn"
query_client holder "BEGIN; SELECT FROM tokens WHERE customer_id = 1 AND id = 1 FOR UPDATE"
send_query cleaner "DELETE FROM tokens WHERE ($columns) IN (SELECT $columns FROM expiries)"
sleep 2
run_sql BEGIN "DELETE FROM tokens WHERE customer_id = 1 AND id = 2" "DELETE FROM expiries WHERE customer_id = 1 AND id = 2" \
    "INSERT INTO tokens VALUES (1, 2, 'new')" COMMIT
sleep 2 # A fan-out that waits for a lock is repeated after at most 1.5 s.
query_client holder COMMIT
read_result cleaner
[[ $result != *'ERROR 40001'* && $result != *'ERROR 0A000'* ]] || accept_refusal
assert_sql "tokens" "2|new" "SELECT id, secret FROM tokens"
echo "as expected"
