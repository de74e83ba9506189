#!/usr/bin/env bash
# Trigger: one transaction changes an invoice's shard key and restores it. Another inserts a line of that invoice, whose foreign key is
# DEFERRABLE INITIALLY DEFERRED, and its SET CONSTRAINTS waits for the first. No move and no fault.
# Promise: guarantees.md 2 (constraint errors are reads). Expected: success as on PostgreSQL, or 40001. Actual: 23503 for an invoice that always exists.
# WITHOUT_TRIGGER=1 makes the foreign key immediate.
. "$(dirname "$0")/../lib.sh"
timing='DEFERRABLE INITIALLY DEFERRED'; [[ ! ${WITHOUT_TRIGGER:-} ]] || timing=''
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
CREATE TABLE lines (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id), FOREIGN KEY (customer_id, id) REFERENCES invoices $timing);
INSERT INTO invoices VALUES (1, 7);
SQL
open_client mover "$dsn"; open_client inserter "$dsn"
query_client mover "BEGIN; UPDATE invoices SET customer_id = 2 WHERE id = 7; UPDATE invoices SET customer_id = 1 WHERE id = 7"
query_client inserter BEGIN
send_query inserter "INSERT INTO lines VALUES (1, 7); SET CONSTRAINTS ALL IMMEDIATE; COMMIT"; sleep 0.5
query_client mover COMMIT
read_result inserter
[[ -z $result || $result == 'ERROR 40001'* ]] || report_fault success "$result"
