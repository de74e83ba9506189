#!/usr/bin/env bash
# Trigger: a session writes a row on the first shard. Another transaction begins later, writes other rows on both shards, and the first
# shard's only server fails during its COMMIT. The session then reads an unrelated row of the second shard, which is healthy.
# Expected: the row, as a new session gets it. Actual: the read waits 10 s for a transaction from which the session cannot have got a lock,
# and fails, and so does each later one until the first shard is back. WITHOUT_TRIGGER=1 omits the session's write.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE items (customer_id bigint, id int, amount int NOT NULL DEFAULT 0, PRIMARY KEY (customer_id, id));
INSERT INTO items VALUES (1, 1), (1, 2), (2, 1), (2, 2);
SQL
mapfile -t shard_dsns < <(get_primary_dsns current)
dsn=${shard_dsns[0]} run_sql "SELECT min(customer_id) FROM items"
failed_id=$result healthy_id=$((3 - result))
read_sql="SELECT amount FROM items WHERE customer_id = $healthy_id AND id = 1"
open_client reader "$dsn"; open_client writer "$dsn"
query_client reader "$read_sql"
if has_trigger; then query_client reader "UPDATE items SET amount = 1 WHERE customer_id = $failed_id AND id = 1"; fi
query_client writer "BEGIN; UPDATE items SET amount = 1 WHERE customer_id = $failed_id AND id = 2"
query_client writer "UPDATE items SET amount = 1 WHERE customer_id = $healthy_id AND id = 2"

# The backends are suspended only to place the failure between the PREPARE and the decision.
backend_sql="SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"
dsn=${shard_dsns[0]} run_sql "$backend_sql"; coordinator_pid=$result
dsn=${shard_dsns[1]} run_sql "$backend_sql"; participant_pid=$result
suspend_process "$participant_pid"
send_query writer COMMIT
sleep 0.5
suspend_process "$coordinator_pid"
kill -CONT "$participant_pid"
dsn=${shard_dsns[1]} wait_until 10 is_sql_true "SELECT count(*) = 1 FROM pg_prepared_xacts" || fail_setup "no part is prepared"
fail_primary_host
read_result writer

assert_sql "a new session to read" 0 "$read_sql"
send_query reader "$read_sql"; read_result reader
assert_equal "the earlier session to read" 0 "$result"
