#!/usr/bin/env bash
# Trigger: the first of three shards fails while it coordinates a commit, which stays prepared on the other two and has released no lock.
# A new session then updates unrelated rows on those two healthy shards, and reads its first row again.
# Expected: the transaction commits. Actual: the read has no retry savepoint, so the router waits 10 s without asking the shard of the lock,
# and every such transaction fails with 40001 until the first shard is back. WITHOUT_TRIGGER=1 omits the read.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --shards 3 <<'SQL'
CREATE TABLE items (customer_id bigint, id int, amount int NOT NULL DEFAULT 0, PRIMARY KEY (customer_id, id));
INSERT INTO items SELECT customer_id, id FROM generate_series(1, 30) AS customer_id, generate_series(1, 2) AS id;
SQL
mapfile -t shard_dsns < <(get_primary_dsns current)
open_client writer "$dsn"
query_client writer BEGIN
customer_ids=() backend_pids=()
for shard_dsn in "${shard_dsns[@]}"; do
    dsn=$shard_dsn run_sql "SELECT min(customer_id) FROM items"; customer_ids+=("$result")
    query_client writer "UPDATE items SET amount = 1 WHERE customer_id = $result AND id = 2"
    dsn=$shard_dsn run_sql "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"; backend_pids+=("$result")
done

# The backends are suspended only to place the failure between the PREPARE and the decision.
suspend_process "${backend_pids[2]}"
send_query writer COMMIT
sleep 0.5
suspend_process "${backend_pids[0]}"
kill -CONT "${backend_pids[2]}"
for shard_dsn in "${shard_dsns[@]:1}"; do
    dsn=$shard_dsn wait_until 10 is_sql_true "SELECT count(*) = 1 FROM pg_prepared_xacts" || fail_setup "no part is prepared"
done
fail_primary_host
read_result writer

read_sql=''; if has_trigger; then read_sql="SELECT FROM items WHERE customer_id = ${customer_ids[1]} AND id = 1"; fi
try_sql BEGIN "UPDATE items SET amount = 1 WHERE customer_id = ${customer_ids[1]} AND id = 1" \
    "UPDATE items SET amount = 1 WHERE customer_id = ${customer_ids[2]} AND id = 1" "$read_sql" COMMIT ||
    report_fault "the transaction on the healthy shards to commit" "$result"
