#!/usr/bin/env bash
# Trigger: an unnamed statement with untyped parameters (node-postgres, Rails, libpq's PQexecParams, psql's \bind) inserts a payment and its
#   1% fee on two shards, and uses one parameter in both rows: VALUES ($1, $3), ($2, $3 / 100). No move or fault is needed.
# Promise: sql.md, first paragraph; guarantees.md "Differences from one server".
# Expected: 250.00 and 2.50, as the first row makes $3 numeric. Actual: the fee is 2.00, as its shard sees only "$3 / 100" and infers integer.
# WITHOUT_TRIGGER=1 names the statement, so that the router describes it. Needs the psql of PostgreSQL 18.
. "$(dirname "$0")/../lib.sh"
schema="CREATE TABLE entries (customer_id bigint, amount numeric(10, 2))"
start_cluster <<<"$schema"
start_server 0
dsn=${admin_dsns[0]} run_sql "$schema"
command='\bind 1 2 250 \g'
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || command='\parse insert_entries \bind_named insert_entries 1 2 250 \g'
insert_entries() { # DSN; sets $result to the stored amounts
    "${psql_command[@]}" -v ON_ERROR_STOP=1 "$1" <<<"INSERT INTO entries VALUES (\$1, \$3), (\$2, \$3 / 100) ${command/ \\bind_named/$'\n'\\bind_named}"
    dsn=$1 run_sql "SELECT amount FROM entries ORDER BY customer_id"
}
insert_entries "${admin_dsns[0]}"
expected=$result
insert_entries "$dsn"
assert_equal "the amounts" "$expected" "$result"
echo "as expected"
