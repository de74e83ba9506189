#!/usr/bin/env bash
# Trigger: the old shard's primary key was built under another sort order, but the recorded version of its collation is the present one.
# After the cutover, a client deletes a row that lookups miss. A rollback runs no verification. WITHOUT_TRIGGER=1 rebuilds the index.
# Expected: the plan refuses the index, or the old layout has 2,999 rows afterwards. Actual: the deleted row is served again.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/misorderedindex.bash"
create_table_with_misordered_index
delete_row_and_roll_back
