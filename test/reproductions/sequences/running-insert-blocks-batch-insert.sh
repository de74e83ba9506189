#!/usr/bin/env bash
# Trigger: a transaction updates a row, and another client's upsert waits for that row. The transaction then inserts a batch with RETURNING
# for both shards. No client supplies an id.
# Expected: the batch succeeds at once. Actual: its key search waits for every running statement that uses the sequence, and gives 40001.
# WITHOUT_TRIGGER=1 omits RETURNING.
. "$(dirname "$0")/../lib.sh"
returning='RETURNING id'; [[ ! ${WITHOUT_TRIGGER:-} ]] || returning=''
start_cluster <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, number int, total int, UNIQUE (customer_id, number))"
run_sql "INSERT INTO invoices (customer_id, number) VALUES (1, 1)"
open_client batch "$dsn"; open_client other "$dsn"
query_client batch BEGIN; query_client batch "UPDATE invoices SET total = 1 WHERE customer_id = 1 AND number = 1"
send_query other "INSERT INTO invoices (customer_id, number) VALUES (1, 1) ON CONFLICT (customer_id, number) DO UPDATE SET total = 2"
sleep 2
send_query batch "INSERT INTO invoices (customer_id, number) VALUES (1, 2), (2, 3), (1, 4), (2, 5) $returning"; read_result batch
[[ $result != *ERROR* ]] || report_fault "success of the batch" "$result"
