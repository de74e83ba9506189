#!/usr/bin/env bash
# Trigger: a table gets a policy, or a view replaces it, directly on each attached shard. A read that names only the table follows at once.
# Expected: PostgreSQL's answer or a refusal. Actual: the router uses its earlier definitions, and returns one shard's answer.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "ALTER ROLE mover BYPASSRLS"; done
schema="CREATE TABLE holds (customer_id bigint);"
for index in {1..8}; do
    schema+="CREATE TABLE orders$index (customer_id bigint PRIMARY KEY); ALTER TABLE orders$index FORCE ROW LEVEL SECURITY;
        CREATE FUNCTION count_holds$index() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT 0::bigint';"
done
for index in {5..8}; do schema+="CREATE POLICY visible ON orders$index USING (customer_id > 0); ALTER TABLE orders$index ENABLE ROW LEVEL SECURITY;"; done
attach_servers 0 1 <<<"$schema ALTER POLICY visible ON orders8 USING (count_holds8() < 2)"
run_sql "INSERT INTO holds VALUES (1), (2)"
open_client reader "$dsn"
assert_hidden_after() { # INDEX DDL [ISOLATION_LEVEL [LOCKING_CLAUSE]]; DDL hides the row, and commits after the snapshot of ISOLATION_LEVEL
    local read="SELECT customer_id FROM orders$1 WHERE customer_id = 1 ${4:-}" shard_index
    run_sql "INSERT INTO orders$1 VALUES (1)"
    assert_sql "the row before ${2:0:50}" 1 "$read"
    [[ ! ${3:-} ]] || query_client reader "BEGIN ISOLATION LEVEL $3; SELECT FROM holds WHERE customer_id = 1"
    for shard_index in 0 1; do dsn=${admin_dsns[shard_index]} run_sql "SET ROLE web" "$2"; done
    send_query reader "$read"
    read_result reader
    [[ $result =~ ^($|ERROR\ (0A000|40001|42P01)) ]] || report_fault "no row or a refusal after ${2:0:50}" "$result"
    [[ ! ${3:-} ]] || query_client reader ROLLBACK
}
condition="(SELECT count(*) FROM holds) < 2"
format_new_policy() { echo "CREATE POLICY visible ON orders$1 USING ($condition); ALTER TABLE orders$1 ENABLE ROW LEVEL SECURITY"; } # INDEX
assert_hidden_after 1 "$(format_new_policy 1)"
assert_hidden_after 2 "$(format_new_policy 2)" "REPEATABLE READ"
assert_hidden_after 3 "$(format_new_policy 3)" "READ COMMITTED" "FOR UPDATE"
assert_hidden_after 4 "ALTER TABLE orders4 RENAME TO renamed; CREATE VIEW orders4 AS SELECT * FROM renamed WHERE $condition"
assert_hidden_after 5 "ALTER POLICY visible ON orders5 USING ($condition)"
assert_hidden_after 6 "CREATE POLICY limited ON orders6 AS RESTRICTIVE USING ($condition)" "REPEATABLE READ"
assert_hidden_after 8 "CREATE OR REPLACE FUNCTION count_holds8() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM holds'"
# A policy that each shard can evaluate is served at once, also to a statement that has a generic plan.
run_sql "INSERT INTO orders7 VALUES (1), (3)"
read="SELECT count(*) FROM orders7 WHERE customer_id IN (1, 3)"
assert_prepared_count() { # EXPECTED_COUNT
    printf '%s \\gset\n\\set quotient 1 / (CASE WHEN :count = %s THEN 1 ELSE 0 END)\n' "$read" "$1" >"$work_directory/read.sql"
    result=$("$POSTGRES_BIN/pgbench" -n -M prepared -t 20 -f "$work_directory/read.sql" "$dsn" 2>&1) || report_fault "$1 rows" "$result"
}
assert_prepared_count 2
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "ALTER POLICY visible ON orders7 USING (customer_id > 1)"; done
assert_prepared_count 1
assert_sql "the row count below the default level" 1 "SET default_transaction_isolation = 'repeatable read'" \
    "BEGIN ISOLATION LEVEL READ COMMITTED" "$read" COMMIT
