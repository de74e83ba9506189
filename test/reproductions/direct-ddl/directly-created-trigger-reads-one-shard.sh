#!/usr/bin/env bash
# Trigger: the administrator creates a trigger directly on each shard. It stores the count of all invoices in a new one.
# Expected: 2, or a refusal. WITHOUT_TRIGGER=1 sends the DDL through the router.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id int, earlier_count int, PRIMARY KEY (customer_id, id));
    INSERT INTO invoices VALUES (1, 1), (2, 2)"
ddl="CREATE FUNCTION count_invoices() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.earlier_count := (SELECT count(*) FROM invoices); RETURN NEW; END';
    CREATE TRIGGER count_invoices BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION count_invoices()"
if [[ ${WITHOUT_TRIGGER:-} ]]; then run_refusable_sql "$ddl"; else run_on_layout current "SET ROLE app" "$ddl"; fi
sleep 6 # Routers read the definitions every 5 s.
assert_sql_or_refusal "count of earlier invoices" 2 "INSERT INTO invoices (customer_id, id) VALUES (1, 3) RETURNING earlier_count"
