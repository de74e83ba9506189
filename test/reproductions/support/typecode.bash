# Changes operators, casts, overloads and domains directly on each shard, and checks the statement that follows at once.
# The script sets $shard_dsns and $owner after it has loaded $type_code_schema.
# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh and the scripts.

count_sql="SELECT count(*)::text FROM holds"
type_code_schema="CREATE TABLE holds (customer_id bigint); CREATE TYPE state AS ENUM ('1');
    CREATE DOMAIN counted AS text DEFAULT '1'; CREATE DOMAIN fixed AS text DEFAULT '1'; CREATE DOMAIN limited AS text CHECK (VALUE <> '');
    CREATE DOMAIN converted AS text CHECK (VALUE <> ''); CREATE DOMAIN nested AS text; CREATE TYPE pair AS (field nested);
    CREATE TABLE orders (customer_id bigint, name varchar DEFAULT '1', suffix varchar DEFAULT ''); CREATE TABLE notes (LIKE orders);
    CREATE TABLE states (customer_id bigint, status state DEFAULT '1');
    CREATE TABLE counts (customer_id bigint, total counted); CREATE TABLE constants (customer_id bigint, total fixed);
    CREATE TABLE limits (customer_id bigint, total limited);
    CREATE FUNCTION convert_name(text) RETURNS text LANGUAGE sql AS 'SELECT ''1''';
    CREATE FUNCTION convert_inner(text) RETURNS text LANGUAGE sql AS 'SELECT ''1''';
    CREATE FUNCTION convert_outer(varchar) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN convert_inner(\$1); END';
    CREATE FUNCTION get_inner() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 1; END';
    CREATE FUNCTION get_outer(varchar) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN get_inner(); END';
    CREATE OPERATOR ### (RIGHTARG = varchar, FUNCTION = get_outer);"
faults=()

run_on_shards() { local dsn; for dsn in "${shard_dsns[@]}"; do run_sql "SET ROLE $owner" "$1"; done; } # SQL
format_function() { echo "CREATE FUNCTION $1 RETURNS text LANGUAGE sql STABLE AS \$\$${2:-$count_sql}\$\$"; } # SIGNATURE [BODY]

check_answer_after() { # PATTERN DDL SQL [BEGIN_SQL]; SQL returns 1 before DDL, and matches PATTERN after it. BEGIN_SQL precedes DDL.
    for _ in {1..7}; do # The connection gets a generic plan.
        query_client client "$3"
        [[ $result == 1 ]] || fail_setup "$3 returned $result"
    done
    [[ ! ${4:-} ]] || query_client client "$4"
    run_on_shards "$2"
    send_query client "$3"
    read_result client
    [[ $result =~ ^($1) ]] || faults+=("${result:0:40} for ${3:0:40};")
    [[ ! ${4:-} ]] || query_client client ROLLBACK
}

check_type_code() {
    local refused='2$|ERROR 0A000' row='FROM orders WHERE customer_id = 1'
    local snapshot='BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders WHERE customer_id = 1'
    # A pooled connection keeps the statements that have a parameter.
    local bind=$'\\bind 1 \\g\n' prepared_row="FROM orders WHERE customer_id = \$1"
    run_sql "INSERT INTO holds VALUES (1), (2)" "INSERT INTO orders VALUES (1)" "INSERT INTO states VALUES (1)"
    open_client client "$dsn"
    dsn=${shard_dsns[0]} run_sql "CREATE DOMAIN price AS numeric DEFAULT 0 CHECK (VALUE >= 0)" "$(format_function 'format_price(price)' "SELECT ''")"
    assert_sql "the result of a fan-out during an ordinary migration" 2 "$count_sql"
    # Each shard can evaluate these.
    check_answer_after '2$' "$(format_function 'initcap(varchar)' "SELECT '2'")" "SELECT initcap(name) $prepared_row $bind"
    check_answer_after '2$' "$(format_function 'convert_name(varchar)' "SELECT '2'")" "SELECT convert_name(name) $prepared_row $bind"
    check_answer_after '2$' "$(format_function 'convert_inner(varchar)' "SELECT '2'")" "SELECT convert_outer(name) $row"
    check_answer_after '2$' "ALTER DOMAIN fixed SET DEFAULT '2'" "INSERT INTO constants VALUES (\$1) RETURNING total $bind"
    # These read a sharded table.
    check_answer_after "$refused" "$(format_function 'lower(varchar)')" "SELECT lower(name) $row"
    check_answer_after "$refused" "$(format_function 'upper(varchar)')" "SELECT upper('1'::varchar)"
    check_answer_after "$refused" "$(format_function 'btrim(varchar)')" "INSERT INTO notes VALUES (\$1, '1') RETURNING btrim(name) $bind"
    check_answer_after "$refused|ERROR 40001" "$(format_function 'ltrim(varchar)')" "SELECT ltrim(name) $row" "$snapshot"
    check_answer_after "$refused|ERROR 40001" "$(format_function 'rtrim(varchar)')" "INSERT INTO notes VALUES (1, '1') RETURNING rtrim(name)" "$snapshot"
    check_answer_after "$refused" "CREATE OR REPLACE FUNCTION get_inner() RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN ($count_sql); END'" \
        "SELECT ### name $prepared_row $bind"
    check_answer_after "$refused" "$(format_function 'format_state(state)'); CREATE CAST (state AS text) WITH FUNCTION format_state(state)" \
        "SELECT status::text FROM states WHERE customer_id = \$1 $bind"
    check_answer_after "$refused" "$(format_function 'count_holds()'); ALTER DOMAIN counted SET DEFAULT count_holds()" \
        "INSERT INTO counts VALUES (1) RETURNING total"
    check_answer_after 'ERROR (0A000|23514)' "ALTER DOMAIN limited ADD CHECK (count_holds() = '1') NOT VALID" \
        "INSERT INTO limits VALUES (\$1, '1') RETURNING total $bind"
    check_answer_after 'ERROR (0A000|23514)' "ALTER DOMAIN converted ADD CHECK (count_holds() = '1')" "SELECT name::converted $row"
    check_answer_after 'ERROR (0A000|23514)' "ALTER DOMAIN nested ADD CHECK (count_holds() = '1') NOT VALID" \
        "SELECT (json_populate_record(NULL::pair, json_build_object('field', name))).field $row"
    check_answer_after "$refused" "$(format_function 'join_names(varchar, varchar)');
        CREATE OPERATOR || (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = join_names)" "SELECT name || suffix $prepared_row $bind"
    ((${#faults[@]} == 0)) || report_fault "one server's answers or refusals" "${faults[*]}"
    assert_sql "the result of a write that runs none of that code" 1 "INSERT INTO notes VALUES (2, '1') RETURNING name"
}
