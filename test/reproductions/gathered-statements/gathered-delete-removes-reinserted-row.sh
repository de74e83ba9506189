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
for client in holder cleaner replacer; do open_client $client "$dsn"; done
# The plan decides which row the DELETE locks first. In one of the two rounds, the replacer therefore waits for it.
for held_id in 1 2; do
    replaced_id=$((3 - held_id))
    run_sql "TRUNCATE tokens, expiries" "INSERT INTO tokens VALUES (1, 1, 'old'), (1, 2, 'old'), (2, 3, 'old')" \
        "INSERT INTO expiries VALUES (1, 1), (1, 2), (2, 3)"
    query_client holder "BEGIN; SELECT FROM tokens WHERE customer_id = 1 AND id = $held_id FOR UPDATE"
    send_query cleaner "DELETE FROM tokens WHERE ($columns) IN (SELECT $columns FROM expiries)"
    sleep 2
    send_query replacer "BEGIN; DELETE FROM tokens WHERE customer_id = 1 AND id = $replaced_id;
        DELETE FROM expiries WHERE customer_id = 1 AND id = $replaced_id; INSERT INTO tokens VALUES (1, $replaced_id, 'new'); COMMIT"
    sleep 2 # A fan-out that is repeated while it waits for a lock is repeated within 1.5 s.
    query_client holder COMMIT
    read_result replacer
    [[ $result != *ERROR* ]] || fail_setup "replace the row: $result"
    read_result cleaner
    [[ $result != *'ERROR 40001'* && $result != *'ERROR 0A000'* ]] || accept_refusal
    assert_sql "tokens" "$replaced_id|new" "SELECT id, secret FROM tokens"
done
echo "as expected"
