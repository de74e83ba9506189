#!/usr/bin/env bash
# A BEFORE trigger sets checked_at to now(), and then compares that column with due_at, which the same statement sets to now().
# Promise: sql.md "The current time": now() has one value in a transaction, on all shards.
# Expected: no row is late. Actual: both rows are stored with checked_at = due_at and yet is_late = true.
# WITHOUT_TRIGGER=1 compares now() instead of the column.
. "$(dirname "$0")/../lib.sh"
compared=NEW.checked_at
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || compared='now()'
start_cluster <<SQL
CREATE TABLE tasks (customer_id bigint PRIMARY KEY, due_at timestamptz, checked_at timestamptz, is_late boolean DEFAULT false);
CREATE FUNCTION check_task() RETURNS trigger LANGUAGE plpgsql AS \$\$
BEGIN
    NEW.checked_at := now();
    IF $compared > NEW.due_at THEN NEW.is_late := true; END IF;
    RETURN NEW;
END \$\$;
CREATE TRIGGER check_task BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION check_task();
SQL
run_refusable_sql "INSERT INTO tasks (customer_id, due_at) VALUES (1, now()), (2, now())"
assert_sql "checked_at = due_at and is_late:" "t|f t|f" "SELECT checked_at = due_at, is_late FROM tasks"
echo "as expected"
