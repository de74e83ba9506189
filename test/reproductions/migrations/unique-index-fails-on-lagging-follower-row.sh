#!/usr/bin/env bash
# Trigger: during a move, a client deletes a duplicate row and commits. A migration then creates a unique index before the stream has applied that.
# The WAL sender is suspended only to make that moment easy to hit. WITHOUT_TRIGGER=1 waits for the stream.
# Expected: 55P03 while the stream is stopped, and success if it continues during the statement. Actual: 23505 for the deleted row's follower row.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE orders (id bigint, customer_id bigint, tenant_id bigint, number text, PRIMARY KEY (id, customer_id, tenant_id));
    INSERT INTO orders VALUES (1, 1, 1, 'A-1'), (2, 1, 1, 'A-1')"
start_move --shards=1
run_on_layout current "SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active AND NOT temporary"
[[ ${WITHOUT_TRIGGER:-} ]] || suspend_process "$result"
run_sql "DELETE FROM orders WHERE id = 2"
[[ ! ${WITHOUT_TRIGGER:-} ]] || dsn=$(get_primary_dsns target) wait_until 15 is_sql_true "SELECT count(*) = 1 FROM orders" || fail_setup "the stream lags"
index_sql="CREATE UNIQUE INDEX orders_number ON orders (customer_id, tenant_id, number)"
[[ ${WITHOUT_TRIGGER:-} ]] || assert_sqlstate_or_refusal "the index beside a stopped stream" 55P03 "$index_sql"
open_client migrator "$dsn"
send_query migrator "$index_sql"
sleep 0.5
resume_processes
read_result migrator
assert_equal "result of CREATE UNIQUE INDEX" success "${result:-success}"
run_sql "INSERT INTO orders VALUES (3, 1, 1, 'A-2')"
assert_sqlstate_or_refusal "a real duplicate" 23505 "CREATE UNIQUE INDEX ON orders (customer_id, tenant_id)"
