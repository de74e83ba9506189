#!/usr/bin/env bash
# Trigger: a trigger stores the sum of an invoice's lines, which it finds by invoice_id (--assume-colocated: they always have the invoice's keys).
# Between cuts, one transaction gives an invoice to another tenant as the router's hint advises: it deletes the rows and inserts them again.
# Promise: "an answer that one PostgreSQL server could give"; concepts.md: routers "neither show nor write" follower rows. No fault.
# Expected: each total is 100. Actual: 200 is stored if the two tenants are in different layouts, because the trigger also sums the deleted line's follower row.
# WITHOUT_TRIGGER=1 runs the transactions after the last cut.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
assumptions=(--assume-colocated store_total --assume-colocated lines_invoice_id_fkey)
start_cluster --shards 1 "${assumptions[@]}" <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
CREATE TABLE lines (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
    invoice_id bigint NOT NULL REFERENCES invoices ON DELETE CASCADE, amount int);
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
    UPDATE invoices SET total = (SELECT sum(amount) FROM lines WHERE invoice_id = NEW.invoice_id) WHERE id = NEW.invoice_id; RETURN NULL; END$$;
CREATE TRIGGER store_total AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION store_total();
INSERT INTO invoices (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 20) n;
INSERT INTO lines (customer_id, tenant_id, invoice_id, amount) SELECT n, n, n, 100 FROM generate_series(1, 20) n;
SQL
start_move --shards 1 "${assumptions[@]}"
if [[ ${WITHOUT_TRIGGER:-} ]]; then assert_pgrekey reshard cutover; else cut_over_at_once --percent 50; fi
for id in {1..20}; do
    try_sql BEGIN "DELETE FROM invoices WHERE id = $id AND customer_id = $id AND tenant_id = $id" \
        "INSERT INTO invoices (id, customer_id, tenant_id) VALUES ($id, $id, $((id + 100)))" \
        "INSERT INTO lines (customer_id, tenant_id, invoice_id, amount) VALUES ($id, $((id + 100)), $id, 100)" COMMIT ||
        [[ $result == 'ERROR 40001'* ]] || is_sql_refusal || report_fault "success or 40001" "$result"
done
assert_pgrekey reshard cutover
assert_pgrekey reshard verify
assert_sql "sums of the lines and of the totals" "2000 2000" "SELECT sum(amount) FROM lines" "SELECT sum(total) FROM invoices"
