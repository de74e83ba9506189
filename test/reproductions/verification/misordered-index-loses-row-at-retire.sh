#!/usr/bin/env bash
# Trigger: the old shard's primary key was built before a change of its collation's sort order, and has since admitted a second row with
# an existing key. The new shard drops one of the two as a repeated copy. The verification's scan finds both on the owner, but its second read
# uses that index, finds only the row that the new shard has kept, and accepts that.
# Expected: the move is refused or reports the duplicate, or both rows exist after `retire`.
# Actual: the verifications of `cutover` and `retire` pass with 3,000 rows against 2,999, and a row is lost.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/misorderedindex.bash"
create_table_with_misordered_index
# The new row takes the space of a deleted one, ahead of the other row with its key.
dsn=${admin_dsns[0]} run_sql "DELETE FROM vouchers WHERE code || '' = 'V-1'" "VACUUM (INDEX_CLEANUP ON) vouchers"
dsn=${admin_dsns[0]} run_sql "INSERT INTO vouchers VALUES (1, 1, 'V-500', 77) ON CONFLICT DO NOTHING" "SELECT count(*), sum(amount) FROM vouchers"
expected_totals=$result
[[ ${WITHOUT_TRIGGER:-} || $expected_totals == '3000|30067' ]] || fail_setup "the index has refused the second row: $expected_totals"
attach_servers 0 <<<SELECT
start_move --shards 1
for command in cutover "retire --yes"; do
    timeout_seconds=30 try_pgrekey reshard $command && continue
    [[ $result =~ verification\ failed|unique\ index ]] && accept_refusal
    report_fault "reshard $command to finish or to report the duplicate" "$result"
done
assert_sql "row count and sum" "$expected_totals" "SELECT count(*), sum(amount) FROM vouchers"
