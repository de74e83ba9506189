#!/usr/bin/env bash
# Trigger: a migration creates a sharded table and inserts its first rows. A restore of one shard loses it, and the operator follows
# operations.md#after-a-restore: "run their statements, including those that changed rows", and `cluster acknowledge`.
# WITHOUT_TRIGGER=1 archives the migration before the restore.
# Expected: each row exists once, or the foreign rows are refused. Actual: the new table has no fence until `acknowledge`, which checks
# no row. The restored shard keeps the rows of the other shard, and each fan-out returns them twice.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
shard=shard1_001
migration="CREATE TABLE credits (customer_id bigint PRIMARY KEY, amount integer NOT NULL); INSERT INTO credits VALUES (1, 100), (2, 100)"
start_cluster "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
take_base_backup $shard
run_sql BEGIN "$migration" COMMIT "SELECT current_user"; owner=$result
assert_sql "the credits before the restore" "1|100 2|100" "SELECT * FROM credits ORDER BY 1"
[[ ! ${WITHOUT_TRIGGER:-} ]] || archive_wal $shard
restore_without_later_wal $shard
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    wait_until 30 has_lost_migration $shard || fail_setup "the status names no lost migration: $result"
    dsn=$(get_shard_dsn $shard) try_sql "SET ROLE $owner" BEGIN "$migration" COMMIT || accept_refusal
    if ! try_pgrekey cluster acknowledge --shard $shard; then
        [[ $result == *'DELETE FROM'*credits* ]] || fail_setup "cluster acknowledge: $result"
        remedy=${result#*primary with: }
        dsn=$(get_shard_dsn $shard) run_sql "SET ROLE $owner" "$remedy"
        assert_pgrekey cluster acknowledge --shard $shard
    fi
fi
timeout_seconds=5 wait_until 30 try_sql "SELECT * FROM credits ORDER BY 1" || report_fault "an answer" "$result"
assert_equal "the credits" "1|100 2|100" "$result"
