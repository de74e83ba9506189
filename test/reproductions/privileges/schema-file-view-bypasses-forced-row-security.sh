#!/usr/bin/env bash
# The schema file has a table with FORCE ROW LEVEL SECURITY and a view of it, and names no owners, like the output of pg_dump --no-owner.
# Expected: the view shows the session's tenant only, as on a PostgreSQL on which the application's role ran the file. Actual: `cluster up`
# takes tables and functions from the superuser, but not views, and grants them to app. So the view shows every tenant, also after a move.
# WITHOUT_TRIGGER=1 adds ALTER VIEW ... OWNER TO app.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
schema="CREATE TABLE invoices (customer_id bigint, tenant_id bigint, is_paid boolean, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n % 4, false FROM generate_series(1, 40) AS n;
ALTER TABLE invoices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON invoices USING (tenant_id = current_setting('app.tenant')::bigint);
CREATE VIEW open_invoices AS SELECT * FROM invoices WHERE NOT is_paid;"
statements=("SET app.tenant = 1" "SELECT count(*) FROM invoices" "SELECT count(*) FROM open_invoices")
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "$schema" "${statements[@]}"
expected=$result
has_trigger || schema+="ALTER VIEW open_invoices OWNER TO app;"
start_cluster <<<"$schema"
assert_sql "row counts of the table and the view" "$expected" "${statements[@]}"
