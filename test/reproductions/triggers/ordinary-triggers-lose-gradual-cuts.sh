#!/usr/bin/env bash
# Trigger: primary and foreign keys lack the new key. Triggers set updated_at, insert audit rows and store totals, and spell the new key in several ways.
# Between cuts, one transaction deletes an invoice and its line, and inserts them for another tenant.
# Expected: a cutover of half of the ranges, and exact values. Actual: that cutover is refused.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int, line_count int, updated_at timestamptz);
CREATE TABLE lines (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL,
    invoice_id bigint REFERENCES invoices ON DELETE CASCADE, amount int);
CREATE SCHEMA audit;
CREATE TABLE audit.invoices (id bigserial PRIMARY KEY, operation text, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO invoices (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 20) n;
INSERT INTO lines (customer_id, tenant_id, invoice_id, amount) SELECT n, n, n, 100 FROM generate_series(1, 20) n;
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
CREATE TRIGGER set_updated_at BEFORE UPDATE ON invoices FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION set_updated_at();
CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE document jsonb := to_jsonb(coalesce(NEW, OLD)); BEGIN
    INSERT INTO audit.invoices (operation, customer_id, tenant_id) VALUES (TG_OP, (document ->> 'customer_id')::bigint, (document ->> 'tenant_id')::bigint);
    RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER record_audit BEFORE INSERT OR DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION record_audit();
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE invoices i SET total = (SELECT sum(amount) FROM lines WHERE tenant_id = i.tenant_id AND invoice_id = i.id)
    WHERE tenant_id = NEW.tenant_id AND id = NEW.invoice_id OR tenant_id = OLD.tenant_id AND id = OLD.invoice_id;
    RETURN NULL;
END';
CREATE TRIGGER store_total AFTER INSERT OR UPDATE OR DELETE ON lines FOR EACH ROW EXECUTE FUNCTION store_total();
CREATE FUNCTION count_lines() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE public.invoices i SET line_count = (SELECT count(*) FROM lines WHERE tenant_id = i.tenant_id AND invoice_id = i.id)
    WHERE (tenant_id, id) IN (SELECT tenant_id, invoice_id FROM added);
    RETURN NULL;
END';
CREATE TRIGGER count_lines AFTER INSERT ON lines REFERENCING NEW TABLE AS added FOR EACH STATEMENT EXECUTE FUNCTION count_lines();
SQL
start_move --shards 1 --assume-colocated all
assert_pgrekey reshard cutover --percent 50
for id in {1..20}; do
    tenant_id=$((id + 100))
    assert_sql "total|line_count" "100|1" BEGIN "DELETE FROM public.invoices WHERE tenant_id = $id" \
        "INSERT INTO public.invoices VALUES ($id, $id, $tenant_id)" "INSERT INTO lines VALUES ($id, $id, $tenant_id, $id, 100)" COMMIT \
        "SELECT total, line_count FROM public.invoices WHERE id = $id"
done
assert_pgrekey reshard cutover
assert_sql "the counts of updated invoices and of audit rows" "20 40" "SELECT count(updated_at) FROM public.invoices" "SELECT count(*) FROM audit.invoices"
