#!/usr/bin/env bash
# Trigger: the old shard's primary key was built before a change of its collation's sort order, so lookups miss some rows. After the cutover,
# a client deletes such a row. The reverse applier's DELETE finds nothing and ignores that. The verification's scan finds the surplus row,
# but its second read uses the same index, finds no row in either layout, and accepts that.
# Expected: the attach or the plan refuses the index, or the abort fails, or the old layout has 2,999 rows afterwards.
# Actual: the abort's verification passes with 3,000 rows against 2,999, and the deleted row is served again.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/misorderedindex.bash"
create_table_with_misordered_index
attach_servers 0 <<<SELECT
run_move --shards 1
assert_sql "deleted code" V-500 "DELETE FROM vouchers WHERE customer_id = 1 AND tenant_id = 1 AND code = 'V-500' RETURNING code"
if ! try_pgrekey reshard abort; then
    [[ $result == *'verification failed'* ]] && accept_refusal
    report_fault "reshard abort to finish or to report a mismatch" "$result"
fi
assert_sql "row count and sum" '2999|29990' "SELECT count(*), sum(amount) FROM vouchers"
