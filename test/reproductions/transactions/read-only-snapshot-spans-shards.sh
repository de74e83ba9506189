#!/usr/bin/env bash
# Trigger: a read-only REPEATABLE READ transaction reads several shards, under transfers, and while a cutover passes.
# Expected: all its statements see the same rows, and those add up. Actual: 0A000, because such a transaction had to stay on one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
begin_sql="BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"
digest_sql="SELECT sum(balance), md5(string_agg(balance::text, ',' ORDER BY customer_id)) FROM accounts"
start_cluster --assume-unique all --reference-table currencies <<<"$account_schema CREATE TABLE currencies (code text PRIMARY KEY);"
create_accounts; start_transfers
assert_same_rows() { # LABEL; compares the result of the client reader with $digest
    query_client reader "$digest_sql"; assert_equal "$1" "$digest" "$result"
    query_client reader "SELECT count(*) FROM currencies"; assert_equal "the reference rows $1" "$currency_count" "$result"
    query_client reader "SELECT sum(a.balance) FROM accounts a JOIN accounts b ON b.customer_id = 41 - a.customer_id"
    assert_equal "a join across shards $1" 40000 "$result"
}
open_snapshot() { # FIRST_SQL; begins the transaction of the client reader, and changes a reference table afterwards
    run_sql "SELECT count(*) FROM currencies"; currency_count=$result
    query_client reader "$1"; query_client reader "$digest_sql"; digest=$result
    assert_equal "the sum" 40000 "${digest%|*}"
    run_sql "INSERT INTO currencies VALUES ('$currency_count')"
}
open_client reader "$dsn"
open_snapshot "$begin_sql"; assert_same_rows "outside a move"
query_client reader "SAVEPOINT saved"; send_query reader "DELETE FROM accounts"; read_result reader
[[ $result == *25006* ]] || report_fault "25006 for a write" "$result"
query_client reader "ROLLBACK TO saved"; assert_same_rows "after a savepoint"; query_client reader COMMIT
open_snapshot "$begin_sql; SELECT FROM currencies"; assert_same_rows "after a reference table"; query_client reader COMMIT

point_sql="SELECT FROM accounts WHERE customer_id = 1 AND tenant_id = 1"
try_sql "$begin_sql" "$point_sql" "$digest_sql" || true
[[ $result == *"ERROR 0A000"* ]] || report_fault "a refusal after a snapshot of one shard" "$result"
start_move --shards 2 --assume-unique all
run_pgrekey reshard cutover --percent 50
run_on_layout current "SELECT pgrekey.hold_writes(600000)" # A hold ends by itself, whatever its caller asks for.
open_snapshot "$begin_sql, DEFERRABLE; $point_sql"
assert_pgrekey reshard cutover
assert_same_rows "after a cutover"; query_client reader COMMIT
stop_transfers
