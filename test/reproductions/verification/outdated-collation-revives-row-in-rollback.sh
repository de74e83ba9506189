#!/usr/bin/env bash
# Trigger: the old shard's primary key was built under another version of its collation, which PostgreSQL has recorded, so lookups miss
# some rows. After the cutover, a client deletes such a row. A rollback runs no verification. WITHOUT_TRIGGER=1 rebuilds the index.
# Expected: the plan refuses the index, or the old layout has 2,999 rows afterwards. Actual: the deleted row is served again.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/misorderedindex.bash"
create_table_with_misordered_index
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[0]} run_sql "UPDATE pg_collation SET collversion = '1.0' WHERE collname = 'codes'"
delete_row_and_roll_back
