#!/usr/bin/env bash
# Trigger: a trigger stores the sum of an invoice's lines, which it finds by invoice_id (--assume-colocated), without a foreign key.
# Between cuts, one transaction deletes an invoice and its line, and inserts them for another tenant.
# Expected: each total is 100. Actual: 200 if the two tenants are in different layouts, because the trigger also sums the line's follower row.
# WITHOUT_TRIGGER=1 makes the trigger also compare tenant_id.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
condition=true; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition='tenant_id = NEW.tenant_id'
start_cluster --shards 1 --assume-colocated store_total <<SQL
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
CREATE TABLE lines (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, invoice_id bigint NOT NULL, amount int);
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE invoices SET total = (SELECT sum(amount) FROM lines WHERE invoice_id = NEW.invoice_id AND $condition)
    WHERE id = NEW.invoice_id; RETURN NULL; END';
CREATE TRIGGER store_total AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION store_total();
INSERT INTO invoices (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 20) n;
INSERT INTO lines (customer_id, tenant_id, invoice_id, amount) SELECT n, n, n, 100 FROM generate_series(1, 20) n;
SQL
start_move --shards 1 --assume-colocated store_total
if [[ ${WITHOUT_TRIGGER:-} ]]; then assert_pgrekey reshard cutover --percent 50; else cut_over_at_once --percent 50; fi
for id in {1..20}; do
    run_sql BEGIN "DELETE FROM lines WHERE customer_id = $id AND tenant_id = $id" "DELETE FROM invoices WHERE customer_id = $id AND tenant_id = $id" \
        "INSERT INTO invoices (id, customer_id, tenant_id) VALUES ($id, $id, $((id + 100)))" \
        "INSERT INTO lines (customer_id, tenant_id, invoice_id, amount) VALUES ($id, $((id + 100)), $id, 100)" COMMIT
done
assert_sql "sum of the totals" 2000 "SELECT sum(total) FROM invoices"
