#!/usr/bin/env bash
# Trigger: a table of one of two owners reaches further code or data through a write, a system view, an operator, a partition key or statistics.
# Expected: the plan refuses each despite --assume-colocated, until the function is SECURITY DEFINER. Actual: it accepts them.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE salaries (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    CREATE ROLE marketing; GRANT CREATE ON SCHEMA public TO marketing; SET ROLE marketing;
    CREATE TABLE leads (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
run_plan() { result=$("$PGREKEY" reshard plan --key tenant_id --shards 2 --assume-colocated all 2>&1) || true; }
assert_needs_definer() { # FUNCTION_BODY DDL
    run_on_layout current "SET ROLE marketing" "CREATE FUNCTION probe(bigint) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
        AS \$\$BEGIN $1; RETURN true; END\$\$" "$2"
    run_plan
    [[ $result == *"every owner's rights"* ]] || report_fault "a refusal of '$1' in '$2'" "$result"
    run_on_layout current "ALTER FUNCTION probe SECURITY DEFINER"
    run_plan
    [[ $result != *"every owner's rights"* ]] || report_fault "no such refusal with SECURITY DEFINER" "$result"
    run_on_layout current "DROP FUNCTION probe CASCADE"
}
dynamic_sql="EXECUTE 'TABLE public.sal' || 'aries'"
assert_needs_definer "DELETE FROM public.leads" "ALTER TABLE leads ADD CHECK (probe(tenant_id))"
assert_needs_definer "PERFORM FROM pg_stats" "ALTER TABLE leads ADD CHECK (probe(tenant_id))"
assert_needs_definer "$dynamic_sql" "CREATE OPERATOR !!! (RIGHTARG = bigint, FUNCTION = probe); ALTER TABLE leads ADD CHECK (!!! tenant_id)"
assert_needs_definer "$dynamic_sql" "CREATE STATISTICS probed ON (probe(tenant_id)) FROM leads"
assert_needs_definer "$dynamic_sql" "CREATE TABLE notes (customer_id bigint, tenant_id bigint) PARTITION BY LIST (probe(tenant_id))"
