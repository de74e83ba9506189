#!/usr/bin/env bash
# Trigger: the purge after --isolate-tenant has deleted the tenant's invoices from the source, but not yet their lines, whose foreign key is under --assume-colocated.
# The application deletes invoice 1 of that tenant with its line, and inserts an invoice with that id for a tenant of the source.
# Expected: the new invoice has no lines, so it can be deleted. Actual: 23503, because of the source's outdated copy of the deleted line.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --key tenant_id --assume-colocated all <<SQL
CREATE TABLE invoices (id bigserial PRIMARY KEY, tenant_id bigint NOT NULL);
CREATE TABLE lines (id bigserial PRIMARY KEY, tenant_id bigint NOT NULL, invoice_id bigint NOT NULL REFERENCES invoices, amount int);
SQL
run_sql "INSERT INTO invoices VALUES (1, 42), (2, 42), (3, 7)" "INSERT INTO lines (tenant_id, invoice_id) SELECT 42, 2 FROM generate_series(1, 30000)" \
    "INSERT INTO lines (tenant_id, invoice_id, amount) VALUES (42, 1, 900)"
source_dsn=$(get_primary_dsns current)
run_refusable_pgrekey reshard start --wait --isolate-tenant 42 --assume-colocated all
assert_pgrekey reshard cutover
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    run_pgrekey reshard throttle --max-rate 50KB
    "$PGREKEY" reshard retire --yes --skip-verification &>/dev/null & # The throttle would also slow the verification.
    dsn=$source_dsn wait_until 20 is_sql_true "SELECT count(*) = 0 FROM invoices WHERE tenant_id = 42" || fail_setup "the purge did not delete the invoices"
fi
run_sql BEGIN "DELETE FROM lines WHERE tenant_id = 42 AND invoice_id = 1" "DELETE FROM invoices WHERE tenant_id = 42 AND id = 1" COMMIT
run_sql "INSERT INTO invoices VALUES (1, 7)"
assert_sql "the lines of the new invoice" 0 "SELECT count(*) FROM lines WHERE invoice_id = 1"
assert_sql "the deletion of invoice" 1 "DELETE FROM invoices WHERE tenant_id = 7 AND id = 1 RETURNING id"
