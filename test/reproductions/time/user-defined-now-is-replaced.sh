#!/usr/bin/env bash
# The application freezes the time with its own function now(), in a schema that search_path puts before pg_catalog.
# Promise: sql.md: PostgreSQL's own answer or a refusal.
# Expected: the function's value. Actual: a statement on several shards silently uses the router's clock instead.
# WITHOUT_TRIGGER=1 qualifies the call.
. "$(dirname "$0")/../lib.sh"
call='now()'
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || call='public.now()'
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, paid_at timestamptz);
    CREATE FUNCTION public.now() RETURNS timestamptz LANGUAGE sql STABLE RETURN timestamptz '2001-06-01 00:00+00'"
run_sql "INSERT INTO invoices VALUES (1), (2)"
run_refusable_sql "SET search_path = public, pg_catalog" "UPDATE invoices SET paid_at = $call"
assert_sql years "2001 2001" "SELECT extract(year FROM paid_at) FROM invoices"
echo "as expected"
