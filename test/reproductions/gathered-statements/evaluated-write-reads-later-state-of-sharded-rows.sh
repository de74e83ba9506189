#!/usr/bin/env bash
# Trigger: the router evaluates a subquery of an INSERT, which then waits for a table lock and reads the accounts again.
# Meanwhile another transaction doubles every balance. WITHOUT_TRIGGER=1 omits that update.
# Expected: the stored total is twice the stored balance, as in either state. Actual: the earlier total beside the later balance.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance integer);
CREATE TABLE reports (customer_id bigint PRIMARY KEY, total integer, balance integer);
INSERT INTO accounts VALUES (1, 10), (2, 10);
INSERT INTO reports VALUES (1), (2);
SQL
open_client writer "$dsn"
# One shard describes all statements of a session. There the INSERT waits before the evaluation, so it is sent to both shards.
for shard_dsn in $(get_primary_dsns current); do
    dsn=$shard_dsn run_sql "SELECT customer_id FROM reports"; customer_id=$result
    open_client "blocker$customer_id" "$shard_dsn"
    query_client "blocker$customer_id" "BEGIN; LOCK reports IN SHARE MODE"
    send_query writer "INSERT INTO reports VALUES ($customer_id, (SELECT sum(balance) FROM accounts)) ON CONFLICT (customer_id)
        DO UPDATE SET total = excluded.total, balance = (SELECT balance FROM accounts WHERE customer_id = $customer_id)"
    dsn=$shard_dsn wait_until 30 is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'public.reports'::regclass AND NOT granted" ||
        fail_setup "the INSERT does not wait"
    [[ ${WITHOUT_TRIGGER:-} ]] || run_sql "UPDATE accounts SET balance = 2 * balance"
    query_client "blocker$customer_id" COMMIT
    read_result writer
    [[ $result != *ERROR* ]] || fail_setup "$result"
    assert_sql "the total minus twice the balance" 0 "SELECT total - 2 * balance FROM reports WHERE customer_id = $customer_id"
done
