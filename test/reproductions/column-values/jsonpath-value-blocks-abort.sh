#!/usr/bin/env bash
# Trigger: after the cutover, the application stores the valid jsonpath '(exists($.a)).type()', whose output PostgreSQL cannot read back,
# and deletes that row again. The control stores '$.a.type()'.
# Promise: guarantee 5, and "During a move, a value that is not valid input for its own type is refused".
# Expected: 0A000 for the INSERT, or `abort` finishes. Actual: the INSERT succeeds, the reverse stream stops, and `abort` does not finish until a manual `resync`.
. "$(dirname "$0")/../lib.sh"
path='(exists($.a)).type()'; [[ ! ${WITHOUT_TRIGGER:-} ]] || path='$.a.type()'
start_cluster --shards 1 <<<"CREATE TABLE rules (customer_id bigint, tenant_id bigint, path jsonpath, PRIMARY KEY (customer_id, tenant_id))"
run_move --shards 1
run_refusable_sql "INSERT INTO rules VALUES (1, 1, '${JSON_PATH:-$path}')"
sleep 1
run_sql "DELETE FROM rules" "INSERT INTO rules VALUES (2, 2, NULL)"
timeout_seconds=30 assert_pgrekey reshard abort --skip-verification
assert_sql "row count" 1 "SELECT count(*) FROM rules"
