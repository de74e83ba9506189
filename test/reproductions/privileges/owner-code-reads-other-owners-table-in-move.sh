#!/usr/bin/env bash
# Trigger: two ordinary roles own one table each, and have no privileges on each other's. A CHECK of the first calls its owner's function,
# which tries to read the second, logs the value, and ignores 42501. The operator starts a move with no waiver flag.
# Expected: the read always fails, or the plan refuses.
# WITHOUT_TRIGGER=1 starts no move, and calls the function only by a write of its owner.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --shards 1 --reference-table grades <<SQL
CREATE ROLE marketing LOGIN PASSWORD '$verifier'; CREATE ROLE payroll;
GRANT CREATE ON SCHEMA public TO marketing, payroll;
SET ROLE payroll;
CREATE TABLE grades (id int PRIMARY KEY, salary int); INSERT INTO grades VALUES (1, 1000);
SET ROLE marketing;
CREATE FUNCTION log_salary() RETURNS boolean LANGUAGE plpgsql AS \$\$ BEGIN
    RAISE LOG 'salary=% as %', (SELECT max(salary) FROM public.grades), current_user;
    RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN true;
END \$\$;
CREATE TABLE leads (customer_id bigint, tenant_id bigint CHECK (public.log_salary()), PRIMARY KEY (customer_id, tenant_id));
SQL
dsn=$(format_role_dsn marketing "$dsn")
assert_sqlstate_or_refusal "the other owner's table" 42501 "SELECT salary FROM grades"
run_refusable_sql "INSERT INTO leads VALUES (1, 1)"
if has_trigger; then start_move --shards=1; fi
assert_equal "reads of the other owner's table:" none "$(grep -rhoE --include='*.log' 'salary=1000 as \w+' "$PGREKEY_DATA_DIR" | sort -u | grep . || echo none)"
