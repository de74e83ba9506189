#!/usr/bin/env bash
# Trigger: a read with an untyped parameter in a range condition has run. The owner then widens that column from date to timestamp
# directly on every attached shard, and the same read follows at once with a time of day.
# Expected: the time is compared, or the read fails. Actual: the pooled connection's statement still takes a date.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_server 0
start_server 1
attach_servers 0 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, id bigint, due date, PRIMARY KEY (customer_id, id));
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, '2026-01-01')"
count_invoices() { # MIN_DUE
    result=$("${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" 2>&1 <<<"SELECT count(*) FROM invoices WHERE customer_id = 1 AND due >= \$1 \\bind '$1' \\g")
}
if has_trigger; then count_invoices 2026-01-01 || fail_setup "the first read: $result"; fi
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "ALTER TABLE invoices ALTER due TYPE timestamp"; done
if ! count_invoices '2026-01-01 10:30'; then
    [[ $result == *40001* ]] || fail_setup "the second read: $result"
    exit_with 0 "the read failed: $result"
fi
assert_equal "the count of later invoices" 0 "$result"
