#!/usr/bin/env bash
# Trigger: a check reads another owner's reference table through a granted view, by a column grant, or under a policy that admits every row.
# Expected: the plan succeeds, and is refused only if the owner's rights are narrower. Actual: "beyond the rights of its owner" for all.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table countries <<<"CREATE TABLE countries (code text PRIMARY KEY, note text); INSERT INTO countries VALUES ('de');
    CREATE TABLE addresses (customer_id bigint, tenant_id bigint, code text, PRIMARY KEY (customer_id, tenant_id))"
define_check() { # QUERY
    run_on_layout current "SET ROLE billing" "CREATE OR REPLACE FUNCTION is_country(value text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS ($1)'"
}
assert_plan() { # accepted|refused QUERY [SQL]
    [[ ! ${3:-} ]] || run_on_layout current "$3"
    define_check "$2"
    local output verdict=accepted
    output=$("$PGREKEY" reshard plan --key tenant_id --shards 2 2>&1) || verdict=$output
    [[ $verdict != *"beyond the rights of its owner"* ]] || verdict=refused
    assert_equal "the plan with '$2' after '${3:-}':" "$1" "$verdict"
}
run_on_layout current "CREATE ROLE billing; GRANT ALL ON SCHEMA public TO billing; ALTER TABLE addresses OWNER TO billing"
define_check "SELECT"
run_on_layout current "ALTER TABLE addresses ADD CHECK (is_country(code))" "INSERT INTO addresses VALUES (1, 1, 'de')"
view_query="SELECT FROM public.codes WHERE code = value" table_query="SELECT FROM public.countries WHERE code = value"
assert_plan refused "$view_query" "CREATE VIEW codes AS SELECT code FROM countries"
assert_plan accepted "$view_query" "GRANT SELECT ON codes TO billing"
assert_plan refused "$table_query"
assert_plan refused "$view_query" "ALTER VIEW codes SET (security_invoker = on)"
assert_plan accepted "$table_query" "GRANT SELECT (code) ON countries TO billing"
assert_plan refused "SELECT FROM public.countries WHERE note = value"
assert_plan refused "SELECT FROM public.countries AS country WHERE country::text = value"
assert_plan refused "$table_query" "GRANT SELECT ON countries TO billing; ALTER TABLE countries ENABLE ROW LEVEL SECURITY"
assert_plan refused "$table_query" "CREATE POLICY filtered ON countries USING (note IS NULL); CREATE POLICY other_role ON countries TO app USING (true)"
assert_plan accepted "$table_query" "CREATE POLICY readable ON countries FOR SELECT USING (true)"
assert_plan refused "$table_query" "CREATE POLICY restricted ON countries AS RESTRICTIVE TO billing USING (note IS NULL)"
