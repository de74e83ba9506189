#!/usr/bin/env bash
# Clients of two routers number invoices under pg_advisory_xact_lock, in transactions that write on two shards. One router is killed in a COMMIT.
# commit_delay only makes that moment easy to hit.
# Expected: no number twice. Actual: the lock ends with the router while a part of its committed transaction is still prepared,
# so the next holder reads the old counter and issues the same number.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster --routers 5 --postgres-setting commit_delay=100000 --postgres-setting commit_siblings=0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, number integer);
CREATE TABLE counters (customer_id bigint PRIMARY KEY, last_number integer);
INSERT INTO counters VALUES (2, 0);
SQL
run_refusable_sql "SELECT pg_advisory_xact_lock(7)"
for router_index in 1 2 3 4; do # A kill can miss the commit.
    run_python_client kill_router_in_commit "$dsn" $(get_cluster_status ".routers[$router_index] | .dsn, .pid") $(get_primary_dsns current)
    assert_sql "the count of duplicate invoice numbers to be" 0 "SELECT count(*) - count(DISTINCT number) FROM invoices WHERE customer_id = 1"
done
