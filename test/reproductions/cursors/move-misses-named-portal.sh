#!/usr/bin/env bash
# asyncpg's Cursor.forward sends MOVE FORWARD with the name of a portal that Bind has created.
# Expected: the next row is the third. Actual: 34000, because MOVE finds only the cursors of DECLARE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint)"
run_sql "INSERT INTO accounts VALUES (1, 1), (2, 2), (1, 3), (2, 4)"
run_python_client read_after_cursor_forward "$dsn"
assert_equal "the row after two skipped ones to be" 3 "$result"
