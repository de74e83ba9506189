#!/usr/bin/env bash
# Two clients, 2 s apart, run the same unnamed INSERT with a parameter and the range constant '[now,)'.
# Expected: each row has its own start time. Actual: the second row gets the time of the first, from the pooled connection's statement cache.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE prices (customer_id bigint, validity tstzrange)"
validity="'[now,)'"
has_trigger || validity="tstzrange('now', NULL)"
for attempt in 1 2; do
    "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" <<<"INSERT INTO prices VALUES (\$1, $validity) \\bind 1 \\g" 2>"$work_directory/error" ||
        { result=$(sed 's/ERROR: */ERROR /' "$work_directory/error"); is_sql_refusal && accept_refusal; fail_setup "$result"; }
    sleep 2
done
assert_sql "the count of distinct start times to be" 2 "SELECT count(DISTINCT lower(validity)) FROM prices WHERE customer_id = 1"
