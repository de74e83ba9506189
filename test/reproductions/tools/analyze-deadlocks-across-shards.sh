#!/usr/bin/env bash
# Trigger: two transactions have written on different shards. The first runs ANALYZE twice, and the second runs it in between.
# Expected: the first finishes and then the second, as on one server, or one gets 40001. Actual: both wait forever, and keep their row locks.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
SQL
has_waiting_analyze() { run_on_layout current "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"; [[ $result == *t* ]]; }
second_customer_id=1
if has_trigger; then second_customer_id=2; fi
open_client first "$dsn"
open_client second "$dsn"
query_client first "BEGIN; INSERT INTO invoices VALUES (1, 1)"
query_client second "BEGIN; INSERT INTO invoices VALUES ($second_customer_id, 2)"
query_client first "ANALYZE invoices"
send_query second "ANALYZE invoices; COMMIT"
wait_until 10 has_waiting_analyze || fail_setup "the second ANALYZE does not wait"
sleep 1
send_query first "ANALYZE invoices; COMMIT"
read -r -t 20 -u "${client_outputs[first]}" result || report_fault "the end of the first transaction" "no answer in 20 s"
[[ $result == END_OF_RESULT || $result == *40001* ]] || report_fault "success or 40001" "$result"
