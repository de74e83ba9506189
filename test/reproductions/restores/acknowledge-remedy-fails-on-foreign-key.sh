#!/usr/bin/env bash
# Trigger: a lost migration created a parent and a child table with rows. The operator repeats it, and runs each DELETE that `acknowledge` names.
# Expected: the statements succeed. Actual: it names only the parent's DELETE, which fails with 23503. WITHOUT_TRIGGER=1 omits the foreign key.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
shard=shard1_001 foreign_key='REFERENCES credits'; [[ ! ${WITHOUT_TRIGGER:-} ]] || foreign_key=''
migration="CREATE TABLE credits (customer_id bigint PRIMARY KEY); INSERT INTO credits VALUES (1), (2);
    CREATE TABLE refunds (customer_id bigint PRIMARY KEY $foreign_key); INSERT INTO refunds VALUES (1), (2)"
start_cluster "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
take_base_backup $shard
run_sql BEGIN "$migration" COMMIT "SELECT current_user"; owner=$result
restore_without_later_wal $shard
wait_until 40 has_lost_migration $shard || fail_setup "the status names no lost migration: $result"
dsn=$(get_shard_dsn $shard) run_sql "SET ROLE $owner" BEGIN "$migration" COMMIT
until try_pgrekey cluster acknowledge --shard $shard; do
    [[ $result == *'DELETE FROM'* ]] || fail_setup "cluster acknowledge: $result"
    remedy=${result#*primary with: }
    dsn=$(get_shard_dsn $shard) try_sql "$remedy" || report_fault "success of the remedy" "$result"
done
