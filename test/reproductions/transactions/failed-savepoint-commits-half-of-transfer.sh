#!/usr/bin/env bash
# Trigger: a transaction sets a savepoint of one name before each step, without RELEASE. A transfer follows the first savepoint, and the primary
# of its second shard crashes. The next SAVEPOINT fails, so the client runs ROLLBACK TO and COMMIT.
# Expected: an error, or both parts of the transfer or none.
# Actual: the failed SAVEPOINT has taken effect on the first shard, so ROLLBACK TO undoes nothing there, and COMMIT stores half of the transfer.
# WITHOUT_TRIGGER=1 gives the second savepoint another name.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/savepoint.bash"
start_cluster --replicas 3 <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int, note text); INSERT INTO accounts VALUES (1, 0), (2, 0)"
dsn=$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").dsn') run_sql "SELECT customer_id FROM accounts"
credited_id=$result debited_id=$((3 - result))
second_name=other_step; if has_trigger; then second_name=step; fi
open_client writer "$dsn"
query_client writer "BEGIN; UPDATE accounts SET note = 'visited' WHERE customer_id = $debited_id"
query_client writer "SAVEPOINT step"
query_client writer "UPDATE accounts SET balance = -100 WHERE customer_id = $debited_id; UPDATE accounts SET balance = 100 WHERE customer_id = $credited_id"

kill -KILL "$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").pid')"
sleep 1
wait_until 30 try_sql "SELECT count(*) FROM accounts" || fail_setup "no failover within 30 s: $result"

assert_atomic_recovery "$second_name"
