#!/usr/bin/env bash
# Trigger: DDL runs directly on each shard, and a write follows at once on connections that have run the same write before.
# Expected: a refusal, or distinct values of a sequence. Actual: the router uses its earlier definitions. WITHOUT_TRIGGER=1 omits the DDL.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated count_own <<'SQL'
CREATE TABLE invoices (customer_id bigint, number bigint);
CREATE TABLE users (LIKE invoices); CREATE TABLE orders (LIKE invoices); CREATE TABLE notes (LIKE invoices); CREATE TABLE jobs (LIKE invoices);
CREATE TABLE events (LIKE invoices) PARTITION BY LIST (number);
CREATE TABLE events_1 PARTITION OF events DEFAULT;
CREATE FUNCTION count_rows(id bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM invoices WHERE customer_id = id); END';
CREATE FUNCTION count_own() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.number := count_rows(NEW.customer_id); RETURN NEW; END';
CREATE FUNCTION count_all() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.number := (SELECT count(*) FROM users); RETURN NEW; END';
CREATE TRIGGER count_own BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION count_own();
SQL
assert_refused_after() { # DDL SQL...; SQL succeeds before DDL, and never after it
    run_sql "${@:2}"
    [[ ! ${WITHOUT_TRIGGER:-} ]] || return 0
    run_on_layout current "$1"
    try_sql "${@:2}" && result=success
    [[ $result =~ ^ERROR\ (0A000|40001) ]] || report_fault "a refusal after ${1:0:50}" "$result"
}
assert_refused_after "CREATE UNIQUE INDEX ON users (number)" "INSERT INTO users VALUES (1, (random() * 1e15)::bigint)"
assert_refused_after "CREATE OR REPLACE FUNCTION count_rows(id bigint) RETURNS bigint LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT count(customer_id) FROM invoices); END'" "INSERT INTO invoices VALUES (1)"
assert_refused_after "CREATE TRIGGER count_all BEFORE INSERT ON events_1 FOR EACH ROW EXECUTE FUNCTION count_all()" \
    "\\copy events (customer_id) FROM PROGRAM 'echo 1'"
assert_refused_after "CREATE TRIGGER count_notes BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION count_all()" \
    "BEGIN ISOLATION LEVEL REPEATABLE READ" "INSERT INTO notes VALUES (1)" "COMMIT"
assert_refused_after "CREATE POLICY few_users ON jobs USING ((SELECT count(*) FROM users) < 9); ALTER TABLE jobs ENABLE ROW LEVEL SECURITY,
    FORCE ROW LEVEL SECURITY" \
    "INSERT INTO jobs VALUES (1)"

run_sql "ALTER TABLE orders ADD note text"
[[ ${WITHOUT_TRIGGER:-} ]] || ! try_sql "INSERT INTO users VALUES (2, 1)" || report_fault "a refusal after an unrelated migration" success
inserts=("INSERT INTO orders (customer_id) VALUES (1)" "INSERT INTO orders (customer_id) VALUES (2)")
run_sql "${inserts[@]}"
ddl="CREATE SEQUENCE numbers; ALTER TABLE orders ALTER number SET DEFAULT nextval('numbers')"
if [[ ${WITHOUT_TRIGGER:-} ]]; then run_sql "$ddl"; else run_on_layout current "SET ROLE app" "$ddl"; fi
assert_sql "count of distinct numbers" 2 "${inserts[@]}" "SELECT count(DISTINCT number) FROM orders"
