#!/usr/bin/env bash
# A session with statement_timeout = 2s calls pg_advisory_lock while another session holds that lock.
# Expected: 57014 after 2 s. Actual: no reply for as long as the lock is held, because the router repeats the call every 1.5 s.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY)"
open_client holder "$dsn"
query_client holder "SELECT pg_advisory_lock(7)"
statement_timeout=2s
has_trigger || statement_timeout=1s # Below the router's own lock timeout.
timeout_seconds=15 try_sql "SET statement_timeout = '$statement_timeout'" "SELECT pg_advisory_lock(7)" || true
[[ $result == 'ERROR 57014'* ]] || is_sql_refusal || report_fault "57014 after $statement_timeout" "no reply within 15 s ($result)"
