#!/usr/bin/env bash
# Trigger: a sequence overlaps between two attached shards, and every id came from the first. A function reads a setting and returns its nextval.
# WITHOUT_TRIGGER=1 gives the shards disjoint intervals.
# Expected: unused values. Actual: the function runs on any shard, and returns ids that rows already have.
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
for customer_id in 0 1 2 3; do
    run_sql BEGIN "SELECT generate_id()" "INSERT INTO invoices VALUES ($customer_id, -1)" "SELECT generate_id()" COMMIT
done
