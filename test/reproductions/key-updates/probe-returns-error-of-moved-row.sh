#!/usr/bin/env bash
# Trigger: a key update has committed on the row's new shard and is still prepared on its former one, whose backend and agent are paused for 1 s.
# Another client then deposits 500 in that row, and after the acknowledgment a third withdraws 100 by the old key and id.
# Expected: the balance 400. Actual: 23514, because the former shard checks the constraint on its outdated version of the row before it waits for the lock.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/lookup.bash"
start_cluster <<SQL
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, balance int NOT NULL CHECK (balance >= 0));
SQL
run_sql "INSERT INTO invoices SELECT i, 100 + i, i, 0 FROM generate_series(10, 60) i"
run_move
run_pgrekey reshard retire --yes
former_dsn=$(get_shard_dsn shard2_000) new_dsn=$(get_shard_dsn shard2_001)
dsn=$former_dsn run_sql "SELECT min(tenant_id) FROM invoices"; former_tenant=$result
dsn=$new_dsn run_sql "SELECT min(tenant_id) FROM invoices"; new_tenant=$result
run_sql "INSERT INTO invoices VALUES (1, 1, $former_tenant, 0), (2, 2, $new_tenant, 0)"
assert_sql "the first balance" 0 "SELECT balance FROM invoices WHERE customer_id = 1 AND id = 1"

open_client mover "$dsn"; open_client withdrawer "$dsn"
query_client mover "BEGIN; UPDATE invoices SET balance = 1 WHERE tenant_id = $new_tenant AND id = 2"
query_client mover "UPDATE invoices SET tenant_id = $new_tenant WHERE tenant_id = $former_tenant AND id = 1"
if [[ ${WITHOUT_TRIGGER:-} ]]; then query_client mover COMMIT; else
    backend_sql="SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"
    dsn=$new_dsn run_sql "$backend_sql"; coordinator_pid=$result
    dsn=$former_dsn run_sql "$backend_sql"; participant_pid=$result
    suspend_process "$(get_cluster_status '(.shards[] | select(.name == "shard2_000").replicas[0].host) as $host | .agents[] | select(.name == $host).pid')"
    suspend_process "$participant_pid"
    send_query mover COMMIT
    dsn=$new_dsn wait_until 5 is_sql_true "SELECT state LIKE 'idle%' AND query LIKE '%record_authorized_commit%' FROM pg_stat_activity WHERE pid = $coordinator_pid" ||
        fail_setup "the commit did not start"
    suspend_process "$coordinator_pid"; kill -CONT "$participant_pid"
    dsn=$former_dsn wait_until 5 is_sql_true "SELECT state = 'idle' FROM pg_stat_activity WHERE pid = $participant_pid" || fail_setup "the former shard did not prepare"
    kill -STOP "$participant_pid"; kill -CONT "$coordinator_pid"
    dsn=$new_dsn wait_until 5 is_sql_true "SELECT count(*) = 1 FROM invoices WHERE id = 1" || fail_setup "the new shard did not commit"
fi
assert_sql "the balance after the deposit" 500 "UPDATE invoices SET balance = balance + 500 WHERE tenant_id = $new_tenant AND id = 1 RETURNING balance"
send_query withdrawer "UPDATE invoices SET balance = balance - 100 WHERE customer_id = 1 AND id = 1 RETURNING balance"
sleep 1
resume_processes
read_result withdrawer
assert_equal "the balance after the withdrawal" 400 "$result"
