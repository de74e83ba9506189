#!/usr/bin/env bash
# Trigger: a gathered join has a subquery whose select list divides by a column. Only a row that the join omits has 0 there.
# Expected: 5 or SQLSTATE 22012, as in two plans of one server; and always 5 if CASE or the subquery's WHERE clause excludes that row.
# This script asserts a promise, and has shown no bug.
. "$(dirname "$0")/../lib.sh"
schema="CREATE TABLE accounts (customer_id bigint PRIMARY KEY, code int, parent_code int, balance int);
    INSERT INTO accounts VALUES (1, 10, 20, 1), (2, 20, NULL, 2), (3, 30, NULL, 0)"
format_query() { # RATIO_SQL [CLAUSE]
    echo "SELECT ratio FROM accounts AS child JOIN (SELECT code, $1 AS ratio FROM accounts ${2:-}) AS parent
        ON parent.code < child.parent_code + 1 AND parent.code > child.parent_code - 1"
}
start_server 0
dsn=${admin_dsns[0]}
assert_sql "on one server the ratio" 5 "$schema" "$(format_query "10 / balance")"
assert_sqlstate_or_refusal "one server's plan that computes the subquery first" 22012 "$(format_query "10 / balance" "OFFSET 0")"
start_cluster <<<"$schema"
try_sql "$(format_query "10 / balance")" || true
[[ $result == 5 || $result == 'ERROR 22012'* ]] || report_fault "ratio 5 or SQLSTATE 22012" "$result"
assert_sql "with CASE the ratio" 5 "$(format_query "CASE WHEN balance <> 0 THEN 10 / balance END")"
assert_sql "with WHERE the ratio" 5 "$(format_query "10 / balance" "WHERE balance <> 0")"
