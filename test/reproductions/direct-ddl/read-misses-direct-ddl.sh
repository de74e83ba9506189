#!/usr/bin/env bash
# Trigger: a view or function is changed directly on each attached shard, and a read follows at once on connections that have run it before.
# Expected: PostgreSQL's answer or a refusal. Actual: the router uses its earlier definitions, and returns one shard's answer.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<'SQL'
CREATE TABLE orders (customer_id bigint, other_id bigint);
CREATE TABLE notes (LIKE orders);
CREATE VIEW totals AS SELECT customer_id, 1::bigint AS total FROM orders;
CREATE VIEW repeated_totals AS SELECT customer_id, 1::bigint AS total FROM orders;
CREATE VIEW copied_totals AS SELECT customer_id, 1::bigint AS total FROM orders;
CREATE VIEW pairs AS SELECT a.customer_id FROM orders a, orders b, orders c WHERE a.customer_id = b.customer_id AND b.customer_id = c.customer_id;
CREATE FUNCTION get_total(id bigint) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT 1::bigint';
CREATE FUNCTION convert_id(id numeric) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT 1::bigint';
SQL
run_sql "INSERT INTO orders VALUES (1), (2)"
run_on_shards() { local index; for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "$1"; done; } # SQL
assert_answer_after() { # DDL SQL...; SQL returns 1 before DDL, and 2 after it
    assert_sql "the answer before ${1:0:50}" 1 "${@:2}"
    run_on_shards "$1"
    try_sql "${@:2}" || true
    [[ $result =~ ^(2$|ERROR\ (0A000|40001)) ]] || report_fault "2 or a refusal after ${1:0:50}" "$result"
}
count_sql="SELECT count(*) FROM orders"
assert_answer_after "CREATE OR REPLACE VIEW totals AS SELECT customer_id, ($count_sql) AS total FROM orders" "SELECT total FROM totals WHERE customer_id = 1"
assert_answer_after "CREATE OR REPLACE VIEW repeated_totals AS SELECT customer_id, ($count_sql) AS total FROM orders" \
    "BEGIN ISOLATION LEVEL REPEATABLE READ" "SELECT total FROM repeated_totals WHERE customer_id = 1" COMMIT
assert_answer_after "CREATE OR REPLACE VIEW copied_totals AS SELECT customer_id, ($count_sql) AS total FROM orders" \
    "COPY (SELECT total FROM copied_totals WHERE customer_id = 1) TO STDOUT"
assert_answer_after "CREATE OR REPLACE FUNCTION get_total(id bigint) RETURNS bigint LANGUAGE sql STABLE AS '$count_sql'" \
    "SELECT get_total(customer_id) FROM orders WHERE customer_id = 1"
# Only qualifiers change.
assert_answer_after "CREATE OR REPLACE VIEW pairs AS SELECT a.customer_id FROM orders a, orders b, orders c
    WHERE a.customer_id = b.customer_id AND b.customer_id = a.customer_id" "SELECT count(*) FROM pairs WHERE customer_id = 1"
# The second text is new to the connection, so it resolves the name again.
assert_sql "the value before the overload" 1 "INSERT INTO notes VALUES (1, convert_id(1)) RETURNING other_id"
run_on_shards "CREATE FUNCTION convert_id(id integer) RETURNS bigint LANGUAGE sql STABLE AS '$count_sql'"
try_sql "INSERT INTO notes VALUES (1, convert_id(1)) RETURNING other_id + 0" || true
[[ $result =~ ^(2$|ERROR\ 0A000) ]] || report_fault "2 or a refusal after the overload" "$result"
