#!/usr/bin/env bash
# Trigger: an autocommit UPDATE by the old key and id returns a row that exceeds the router's memory budget, while an unrelated
# transaction is prepared on the row's shard. WITHOUT_TRIGGER=1 omits that transaction.
# Expected: 08007 or success with one deposit, or another error without one.
# Actual: the router repeats the committed probe, so the deposit is stored twice, or once after an error that promises no effect.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
export PGREKEY_MEMORY_BUDGET=64MiB
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, balance int NOT NULL, document text);
SQL
run_sql "INSERT INTO invoices SELECT i, 100 + i, i, 0 FROM generate_series(10, 60) i"
run_move
run_pgrekey reshard retire --yes
row_dsn=$(get_shard_dsn shard2_000) other_dsn=$(get_shard_dsn shard2_001)
dsn=$row_dsn run_sql "SELECT min(tenant_id) FROM invoices"; row_tenant=$result
dsn=$other_dsn run_sql "SELECT min(tenant_id) FROM invoices"; other_tenant=$result
run_sql "INSERT INTO invoices VALUES (1, 1, $row_tenant, 0)" "UPDATE invoices SET document = repeat('x', 12000000) WHERE tenant_id = $row_tenant AND id = 1"
assert_sql "the first balance" 0 "SELECT balance FROM invoices WHERE customer_id = 1 AND id = 1"

if [[ ! ${WITHOUT_TRIGGER:-} ]]; then # The commit of a transfer waits for its coordinator.
    open_client transfer "$dsn"
    query_client transfer "BEGIN; UPDATE invoices SET balance = 1 WHERE tenant_id = $other_tenant AND id = $other_tenant"
    query_client transfer "UPDATE invoices SET balance = -1 WHERE tenant_id = $row_tenant AND id = $row_tenant"
    backend_sql="SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"
    dsn=$other_dsn run_sql "$backend_sql"; coordinator_pid=$result
    dsn=$row_dsn run_sql "$backend_sql"; participant_pid=$result
    suspend_process "$participant_pid"
    send_query transfer COMMIT
    dsn=$other_dsn wait_until 5 is_sql_true "SELECT state LIKE 'idle%' AND query LIKE '%record_authorized_commit%'
        FROM pg_stat_activity WHERE pid = $coordinator_pid" || fail_setup "the commit did not start"
    suspend_process "$coordinator_pid"; kill -CONT "$participant_pid"
    dsn=$row_dsn wait_until 5 is_sql_true "SELECT count(*) > 0 FROM pg_prepared_xacts" || fail_setup "the transfer was not prepared"
fi
outcome=success
try_sql "UPDATE invoices SET balance = balance + 100 WHERE customer_id = 1 AND id = 1 RETURNING document" || outcome=${result:0:150}
resume_processes
run_sql "SELECT balance FROM invoices WHERE tenant_id = $row_tenant AND id = 1"
case $outcome,$result in
success,100 | 'ERROR 08007'*,100 | ERROR*,0) ;;
*) report_fault "one deposit at most, and none after a definite error" "the balance $result after $outcome" ;;
esac
