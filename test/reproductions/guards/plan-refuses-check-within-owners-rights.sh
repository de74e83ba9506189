#!/usr/bin/env bash
# Trigger: a check reads another owner's reference table through a granted view. ACCESS=column uses a column grant, and ACCESS=policy
# a table grant with a policy that admits every row. WITHOUT_TRIGGER=1 grants the table without row-level security.
# Promise: attach and plan refuse a check "that exceeds its owner's rights". Release 0.3.0 accepts these schemas.
# Expected: the plan succeeds, since the owner can run the check. Actual: "uses "public"."countries" beyond the rights of its owner".
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table countries <<<"CREATE TABLE countries (code text PRIMARY KEY, note text); INSERT INTO countries VALUES ('de');
    CREATE TABLE addresses (customer_id bigint, tenant_id bigint, code text, PRIMARY KEY (customer_id, tenant_id))"
relation=countries access=${ACCESS:-view}; [[ ! ${WITHOUT_TRIGGER:-} ]] || access=table
case $access in
view) relation=codes grant_sql="CREATE VIEW codes AS SELECT code FROM countries; GRANT SELECT ON codes TO billing" ;;
column) grant_sql="GRANT SELECT (code) ON countries TO billing" ;;
policy) grant_sql="GRANT SELECT ON countries TO billing; ALTER TABLE countries ENABLE ROW LEVEL SECURITY;
    CREATE POLICY readable ON countries FOR SELECT USING (true)" ;;
*) grant_sql="GRANT SELECT ON countries TO billing" ;;
esac
run_on_layout current "CREATE ROLE billing; GRANT ALL ON SCHEMA public TO billing; ALTER TABLE addresses OWNER TO billing; $grant_sql" "SET ROLE billing" \
    "CREATE FUNCTION is_country(value text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT EXISTS (SELECT FROM public.$relation WHERE code = value)'" \
    "ALTER TABLE addresses ADD CHECK (is_country(code))" "INSERT INTO addresses VALUES (1, 1, 'de')"
assert_pgrekey reshard plan --key tenant_id --shards 2
