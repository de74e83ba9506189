#!/usr/bin/env bash
# Trigger: a timestamp column gets another type or name, or is dropped, after each backend has run the row trigger's check of the time.
# Expected: writes on several shards succeed. Actual: 42804 from the cached plan of that check.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, label text DEFAULT 'a', first_at timestamp, second_at timestamp, third_at timestamp);
INSERT INTO events VALUES (1), (2);
SQL
update="UPDATE events SET label = lower(label) RETURNING 1"
assert_sql "the rows of an update in a migration" "1 1 1 1" BEGIN "$update" "ALTER TABLE events ALTER first_at TYPE timestamptz" "$update" COMMIT
for change in "ALTER second_at TYPE date" "RENAME third_at TO renamed_at" "DROP second_at"; do
    assert_sql "the rows of an update around $change" "1 1 1 1" "$update" "ALTER TABLE events $change" "$update"
done
run_on_layout current "ALTER TABLE events ALTER renamed_at TYPE timestamptz"
assert_sql "the rows of an update after a direct change of a type" "1 1" "$update"
