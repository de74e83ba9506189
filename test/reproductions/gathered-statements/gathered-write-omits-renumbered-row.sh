#!/usr/bin/env bash
# Trigger: a gathered UPDATE of all rows waits for a transaction that renumbers a row and inserts another under its former primary key.
# Expected: the renumbered row gets the update, as in PostgreSQL and in either serial order. Actual: only the inserted row gets it.
# WITHOUT_TRIGGER=1 inserts under an unused primary key.
. "$(dirname "$0")/../lib.sh"
new_position=1; [[ ! ${WITHOUT_TRIGGER:-} ]] || new_position=0
start_cluster <<SQL
CREATE TABLE items (customer_id bigint, position int, name text, total int DEFAULT 0, PRIMARY KEY (customer_id, position));
CREATE TABLE bonuses (customer_id bigint PRIMARY KEY, amount int);
INSERT INTO items VALUES (1, 1, 'existing'), (2, 1, 'existing');
INSERT INTO bonuses VALUES (1, 10), (2, 20);
SQL
open_client writer "$dsn"
open_client gatherer "$dsn"
query_client writer "BEGIN; UPDATE items SET position = 2 WHERE customer_id = ${C:-1}; INSERT INTO items VALUES (${C:-1}, $new_position, 'inserted')"
send_query gatherer "UPDATE items SET total = total + (SELECT max(amount) FROM bonuses)"
sleep "${D:-1}"
query_client writer COMMIT
read_result gatherer
[[ $result != *'ERROR 40001'* ]] || accept_refusal
[[ $result != *ERROR* ]] || fail_setup "$result"
assert_sql "totals of the existing rows" "20 20" "SELECT total FROM items WHERE name = 'existing' ORDER BY customer_id"
