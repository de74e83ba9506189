#!/usr/bin/env bash
# Trigger: after 1,000 other rows, a client stores a jsonpath value whose output PostgreSQL cannot read back. WITHOUT_TRIGGER=1 stores '$.a'.
# Expected: the copy finishes, or the plan refuses. Actual: the copy fails on that value in every attempt.
. "$(dirname "$0")/../lib.sh"
path='(exists($.a)).type()'; [[ ! ${WITHOUT_TRIGGER:-} ]] || path='$.a'
start_cluster --shards 1 <<<"CREATE TABLE rules (customer_id bigint, tenant_id bigint, path jsonpath, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO rules SELECT 2, n, '\$.a' FROM generate_series(1, 1000) n" "INSERT INTO rules VALUES (1, 1, '$path')"
run_refusable_pgrekey reshard start --key tenant_id --shards 1
is_copied() { dsn=$(get_primary_dsns target) is_sql_true "SELECT count(*) = 1001 FROM rules"; }
read_outcome() { result=$(get_move_status 'first(.. | strings | select(test("jsonpath")))'); [[ $result == *jsonpath* ]] || is_copied; }
wait_until 40 read_outcome || fail_setup "the copy neither finished nor failed within 40 s"
[[ $result != *jsonpath* ]] || report_fault "the copy to finish" "$result"
