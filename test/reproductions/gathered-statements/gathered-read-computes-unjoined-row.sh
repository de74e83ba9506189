#!/usr/bin/env bash
# Trigger: a gathered join has a subquery whose select list divides by a column. Only a row that the join omits has 0 there.
# Expected: 5, because one server computes the select list after the join. Actual: 22012. WITHOUT_TRIGGER=1 stores 1 in that row.
. "$(dirname "$0")/../lib.sh"
divisor=0; [[ ! ${WITHOUT_TRIGGER:-} ]] || divisor=1
schema="CREATE TABLE accounts (customer_id bigint PRIMARY KEY, code int, parent_code int, balance int);
    INSERT INTO accounts VALUES (1, 10, 20, 1), (2, 20, NULL, 2), (3, 30, NULL, $divisor)"
query="SELECT ratio FROM accounts AS child JOIN (SELECT code, 10 / balance AS ratio FROM accounts) AS parent ON parent.code < child.parent_code + 1
    AND parent.code > child.parent_code - 1"
start_server 0
dsn=${admin_dsns[0]} run_sql "$schema" "$query"
[[ $result == 5 ]] || fail_setup "one server returned $result"
start_cluster <<<"$schema"
assert_sql_or_refusal ratio 5 "$query"
