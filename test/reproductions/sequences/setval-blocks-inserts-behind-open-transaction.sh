#!/usr/bin/env bash
# Trigger: setval jumps over 100,000 steps ahead while another transaction that has inserted a row stays open.
# Expected: inserts continue, as on one server, where setval waits for nothing. Actual: setval and every insert on that shard wait for the transaction.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL);
SQL
new_value=1000
if has_trigger; then new_value=5000000; fi
open_client writer "$dsn"
open_client operator "$dsn"
query_client writer "BEGIN; INSERT INTO invoices (customer_id) VALUES (1)"
send_query operator "SELECT setval('invoices_id_seq', $new_value)"
sleep 2
timeout_seconds=12 try_sql "INSERT INTO invoices (customer_id) VALUES (1)" || report_fault "an insert within 12 s" "$result"
