#!/usr/bin/env bash
# Trigger: a schema file has a table with FORCE ROW LEVEL SECURITY, and a SECURITY DEFINER function without an owner that reads it.
# Expected: the function sees the 10 rows of the tenant. Actual: all 40, because its owner has BYPASSRLS. WITHOUT_TRIGGER=1 gives it to app.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<SQL
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, tenant_id bigint);
INSERT INTO invoices SELECT n, n % 4 FROM generate_series(1, 40) AS n;
ALTER TABLE invoices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON invoices USING (tenant_id = 1);
CREATE FUNCTION count_invoices() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM public.invoices';
${WITHOUT_TRIGGER:+ALTER FUNCTION count_invoices() OWNER TO app;}
SQL
run_on_layout current "SET ROLE app" "SELECT public.count_invoices()"
assert_equal "row count" 10 "$result"
