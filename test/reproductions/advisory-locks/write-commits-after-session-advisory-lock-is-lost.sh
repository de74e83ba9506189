#!/usr/bin/env bash
# Trigger: a job takes a session-level advisory lock and runs one slow autocommit INSERT ... WHERE NOT EXISTS on the second shard.
#   Meanwhile the primary of the first shard crashes. A second job gets the lock after the failover, and runs the same statement.
# Promise: sql.md "Advisory locks" (the session ends with 57P01 if the first shard fails over); guarantees.md, first sentence.
# Expected: one invoice. On one server, a session that has lost its lock cannot commit. Actual: both jobs get success, and there are two.
# WITHOUT_TRIGGER=1 omits the crash. EXPLICIT_TRANSACTION=1 adds BEGIN and COMMIT, which also passes.
. "$(dirname "$0")/../lib.sh"
start_cluster --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint, period text)"
run_sql "INSERT INTO invoices VALUES (1, 'old'), (2, 'old')"
dsn=$(get_primary_dsns current | tail -n 1) run_sql "SELECT customer_id FROM invoices"
customer_id=$result
format_job() { # SECONDS; pg_sleep stands for the job's work
    echo "INSERT INTO invoices SELECT $customer_id, 'new' FROM pg_sleep($1)
        WHERE NOT EXISTS (SELECT FROM invoices WHERE customer_id = $customer_id AND period = 'new')"
}
open_client first_job "$dsn"
query_client first_job "SELECT pg_advisory_lock(7)"
if [[ ${EXPLICIT_TRANSACTION:-} == 1 ]]; then send_query first_job "BEGIN; $(format_job 6); COMMIT"; else send_query first_job "$(format_job 6)"; fi
sleep 0.5
if [[ ${WITHOUT_TRIGGER:-} != 1 ]]; then
    postmaster_pid=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").pid')
    kill -KILL "$postmaster_pid" $(pgrep -P "$postmaster_pid")
    sleep 1
fi
open_client second_job "$dsn"
query_client second_job "SELECT pg_try_advisory_lock(7)"
[[ $result == f ]] || query_client second_job "$(format_job 0)"
read -r -t 30 -u "${client_outputs[first_job]}" first_reply || true
assert_sql "invoices (first job's reply: ${first_reply/END_OF_RESULT/success}):" 1 "SELECT count(*) FROM invoices WHERE period = 'new'"
echo "as expected"
