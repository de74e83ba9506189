#!/usr/bin/env bash
# The schema is equal on both shards, and the application takes every id from the first shard's sequence. `attach` only warns about a later move.
# Expected: `attach` refuses, or `SELECT nextval` through a router returns unused values. Actual: it returns ids that rows already have.
. "$(dirname "$0")/../lib.sh"
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE invoice_id" "CREATE TABLE invoices (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id))"
    [[ ! ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[index]} run_sql "ALTER SEQUENCE invoice_id START $((index * 1000000 + 1)) RESTART"
done
dsn=${admin_dsns[0]} run_sql "INSERT INTO invoices SELECT 0, nextval('invoice_id') FROM generate_series(1, 100)"
attach_servers 0 1 <<'SQL'
CREATE FUNCTION generate_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
    IF current_setting('app.is_read_only', true) = 'on' THEN RAISE EXCEPTION 'read only'; END IF;
    RETURN nextval('invoice_id');
END $$;
SQL
for _ in {1..20}; do
    run_refusable_sql "SELECT generate_id()"
    ((result > 100)) || report_fault "an id above the 100 that rows have" "$result"
done
