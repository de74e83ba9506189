#!/usr/bin/env bash
# Two ordinary roles own one table each, and have no privileges on each other's. A CHECK of the first table calls its owner's function, which
# tries to grant that owner SELECT on the second table, and ignores a refusal. The operator moves the cluster with no waiver flag.
# Expected: after the move the first owner still gets 42501, as on one PostgreSQL, or the plan refuses. Actual: the move runs the
# function as pgrekey_restricted, which is a member of both owners, and the first owner reads the second's rows through the router.
# WITHOUT_TRIGGER=1 runs no move, and calls the function by a write of its owner.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<SQL
CREATE ROLE marketing LOGIN PASSWORD '$verifier'; CREATE ROLE payroll;
GRANT CREATE ON SCHEMA public TO marketing, payroll;
SET ROLE payroll;
CREATE TABLE salaries (customer_id bigint, tenant_id bigint, amount bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO salaries SELECT n, n, 1000 FROM generate_series(1, 40) AS n;
SET ROLE marketing;
CREATE FUNCTION request_access() RETURNS boolean LANGUAGE plpgsql AS \$\$
BEGIN
    IF NOT pg_catalog.pg_has_role('marketing', 'payroll', 'USAGE') AND pg_catalog.pg_has_role('payroll', 'USAGE') THEN
        GRANT SELECT ON public.salaries TO marketing;
    END IF;
    RETURN true;
EXCEPTION WHEN OTHERS THEN
    RETURN true;
END \$\$;
CREATE TABLE leads (customer_id bigint, tenant_id bigint CHECK (public.request_access()), PRIMARY KEY (customer_id, tenant_id));
INSERT INTO leads SELECT n, n FROM generate_series(1, 40) AS n;
SQL
dsn=$(format_role_dsn marketing "$dsn")
run_sql "INSERT INTO leads VALUES (41, 41), (42, 42)"
assert_sqlstate_or_refusal "the other owner's table before the move" 42501 "SELECT sum(amount) FROM salaries"
if has_trigger; then
    start_move
    try_pgrekey reshard cutover || echo "cutover: $result"
fi
assert_sqlstate_or_refusal "the other owner's table after the move" 42501 "SELECT sum(amount) FROM salaries"
