#!/usr/bin/env bash
# Trigger: every line of a schema file ends with CR LF, also inside an inserted value.
# Expected: an error that names the value's line, and without that value the file loads. Actual: the value silently loses its CR.
. "$(dirname "$0")/../lib.sh"
schema=$'CREATE TABLE notes (customer_id bigint PRIMARY KEY, body text);\r\nCREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS $$\r\nSELECT 1\r\n$$;\r\n'
printf '%s' "$schema" $'INSERT INTO notes VALUES (1, \'a\r\nb\');\r\n' >"$work_directory/value.sql"
try_pgrekey cluster up --shards 1 --key customer_id --replicas 1 --routers 1 --port "$(find_free_port)" --schema "$work_directory/value.sql" &&
    result="a cluster"
[[ $result == *"the line break in the value on line 5"* ]] || report_fault "an error that names line 5" "$result"
start_cluster --shards 1 < <(printf '%s' "$schema")
assert_sql "the function's result" 1 "SELECT get_one()"
