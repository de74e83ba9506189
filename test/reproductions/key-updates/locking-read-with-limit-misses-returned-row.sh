#!/usr/bin/env bash
# Trigger: SELECT ... WHERE id = 7 ORDER BY id LIMIT 1 FOR UPDATE (an ORM's select_for_update().first()) runs on two shards, and waits for
# a transaction that changes the invoice's shard key, and then for a second one that restores it. No move and no fault.
# Promise: guarantees.md 2 (reads of a key are linearizable); sql.md "A locking read with LIMIT locks only the rows that PostgreSQL would".
# Expected: the invoice, which exists throughout. Actual: no row. WITHOUT_TRIGGER=1 makes the second transaction assign a third key.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL);
INSERT INTO invoices VALUES (7, 1);
SQL
open_client first "$dsn"; open_client second "$dsn"; open_client reader "$dsn"
final_customer=1; [[ ! ${WITHOUT_TRIGGER:-} ]] || final_customer=3
# The second transaction must get the row before the reader does, which it does in most attempts.
for attempt in {1..10}; do
    run_sql "UPDATE invoices SET customer_id = 1 WHERE id = 7"
    query_client first "BEGIN; UPDATE invoices SET customer_id = 2 WHERE id = 7"
    query_client second BEGIN
    send_query second "UPDATE invoices SET customer_id = $final_customer WHERE id = 7"; sleep 0.1
    send_query reader "SELECT id FROM invoices WHERE id = 7 ORDER BY id LIMIT 1 FOR UPDATE"; sleep 0.2
    query_client first COMMIT
    read_result second; sleep 0.2
    query_client second COMMIT
    read_result reader
    [[ $result == 'ERROR 40001'* ]] || assert_equal "in attempt $attempt the invoice" 7 "$result"
done
