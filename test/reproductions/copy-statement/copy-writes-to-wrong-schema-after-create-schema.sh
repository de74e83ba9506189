#!/usr/bin/env bash
# One transaction creates a tenant's schema, sets search_path to it, and creates its table. After the commit the session loads that table by COPY.
# Expected: the row is in tenant.invoices. Actual: COPY succeeds, but the row is in public.invoices, because the router resolved search_path
# at the SET, on a connection that did not see the schema, and keeps that result for the whole session.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, amount integer)"
run_on_layout current "GRANT CREATE ON DATABASE app TO app"
has_trigger || run_refusable_sql "CREATE SCHEMA tenant"
printf '1\t500\n' >"$work_directory/rows.tsv"
run_refusable_sql BEGIN "CREATE SCHEMA IF NOT EXISTS tenant" "SET search_path = tenant, public" \
    "CREATE TABLE invoices (customer_id bigint PRIMARY KEY, amount integer)" COMMIT "\\copy invoices FROM '$work_directory/rows.tsv'"
assert_sql "row counts of tenant.invoices and public.invoices" "1 0" "SELECT count(*) FROM tenant.invoices" "SELECT count(*) FROM public.invoices"
