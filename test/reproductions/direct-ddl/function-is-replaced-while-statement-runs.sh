#!/usr/bin/env bash
# Trigger: while a statement or its commit waits for a lock, a function is replaced by one that counts all rows. It is restored during a second wait.
# Expected: the result of either function on one server, or an error. Actual: the function counts one shard's rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
scenario_file=portal_scenarios.py
start_server 0; start_server 1
format_replacement() { # NAME EXPRESSION
    echo "CREATE OR REPLACE FUNCTION $1() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $2; END';"
}
attach_flags+=(--reference-table first_gate --reference-table second_gate)
attach_servers 0 1 <<SQL
CREATE TABLE holds (customer_id bigint); CREATE TABLE orders (customer_id bigint, total bigint); CREATE TABLE notes (LIKE orders);
CREATE TABLE first_gate (id bigint PRIMARY KEY); CREATE TABLE second_gate (id bigint PRIMARY KEY);
$(format_replacement get_total 0)
CREATE FUNCTION get_gated_total() RETURNS bigint LANGUAGE plpgsql
    AS 'DECLARE total bigint; BEGIN PERFORM FROM first_gate; total := get_total(); PERFORM FROM second_gate; RETURN total; END';
CREATE FUNCTION check_total() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM current_query(); RAISE NOTICE ''total %'', get_gated_total(); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER check_total AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_total();
SQL
run_sql "INSERT INTO holds VALUES (1), (2)" "INSERT INTO orders VALUES (1, 0), (1, 0)"
open_client client "$dsn"
shard_dsn=${admin_dsns[1]}
open_client first "$shard_dsn"; open_client second "$shard_dsn"
wait_at_gate() { # TABLE
    dsn=$shard_dsn wait_until 10 is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = '$1'::regclass" ||
        fail_setup "no statement waits for table $1"
}
# The router can have read the replacement, and then refuses the function until its next read of the definitions.
wait_for_definitions() { wait_until 20 try_sql "SELECT get_total()" || fail_setup "$result"; }
faults=()
check_replacement() { # PATTERN SQL; a result that matches PATTERN is wrong
    wait_for_definitions
    query_client client "$2"
    query_client first "BEGIN; LOCK first_gate; $(format_replacement get_total '(SELECT count(*) FROM holds)')"
    query_client second "BEGIN; LOCK second_gate"
    send_query client "$2"
    wait_at_gate first_gate
    query_client first COMMIT
    wait_at_gate second_gate
    query_client second "$(format_replacement get_total 0) COMMIT"
    read_result client
    [[ $result =~ ERROR\ (40001|0A000) || ! $result =~ $1 && $result != *ERROR* ]] || faults+=("${result:0:40} for ${2:0:60};")
}
check_replacement 'total 1' "BEGIN; INSERT INTO notes VALUES (1), (2); COMMIT"
for level in 'READ COMMITTED' 'REPEATABLE READ'; do
    query_client client "SET default_transaction_isolation = '$level'"
    check_replacement '^1' "SELECT get_gated_total() FROM holds WHERE customer_id = 1"
    check_replacement '^1' "UPDATE orders SET total = get_gated_total() WHERE customer_id = 1 RETURNING total"
    check_replacement 'total 1' "INSERT INTO notes VALUES (1)"
    check_replacement 'total 1' "BEGIN; INSERT INTO notes VALUES (1); COMMIT"
done
wait_for_definitions
run_python_client fetch_after_ddl "$dsn" "SELECT get_total() FROM orders WHERE customer_id = 1" \
    "$shard_dsn" "$(format_replacement get_total '(SELECT count(*) FROM holds)')"
[[ $result =~ ^([02]$|ERROR\ 40001) ]] || faults+=("$result for the second fetch of a portal")
((${#faults[@]} == 0)) || report_fault "a total of 0 or 2, or SQLSTATE 40001" "${faults[*]}"
