#!/usr/bin/env bash
# Triggers of each timing and event find rows without the new key or a foreign key, in a partitioned table. Twenty tenants have a line of invoice 77,
# against the assumption. Expected: every total is exact, and those lines survive.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE invoices (id bigint NOT NULL, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int, PRIMARY KEY (id, customer_id, tenant_id));
CREATE TABLE lines (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, invoice_id int NOT NULL, amount int) PARTITION BY RANGE (amount);
CREATE TABLE small_lines PARTITION OF lines FOR VALUES FROM (0) TO (50);
CREATE TABLE large_lines PARTITION OF lines DEFAULT;
INSERT INTO invoices SELECT n, n, n FROM generate_series(1, 20) n;
INSERT INTO lines SELECT n, n, n, 100 FROM generate_series(1, 20) n;
INSERT INTO lines SELECT 1, n, 77, 1 FROM generate_series(1, 20) n;
CREATE FUNCTION set_total() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN SELECT sum(amount) INTO NEW.total FROM lines l WHERE l.invoice_id = NEW.id AND amount > 0; RETURN NEW; END';
CREATE TRIGGER set_total BEFORE INSERT OR UPDATE OF total ON invoices FOR EACH ROW EXECUTE FUNCTION set_total();
CREATE FUNCTION delete_lines() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM lines WHERE invoice_id = OLD.id; RETURN OLD; END';
CREATE TRIGGER delete_lines BEFORE DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION delete_lines();
SQL
start_move --shards 1 --assume-colocated all
cut_over_at_once --percent 50
for id in {1..20}; do
    run_sql BEGIN "DELETE FROM invoices WHERE id = $id AND tenant_id = $id" "INSERT INTO lines VALUES ($id, $((id + 100)), $id, 10)" \
        "INSERT INTO invoices VALUES ($id, $id, $((id + 100)))" COMMIT
done
assert_sql "sum of the totals" 200 "SELECT sum(total) FROM invoices"
run_sql "UPDATE invoices SET total = 0" "INSERT INTO invoices VALUES (77, 1, 1)"
assert_sql "sum of the totals" 220 "SELECT sum(total) FROM invoices"
assert_pgrekey reshard cutover
assert_pgrekey reshard retire --yes
assert_sql "count of lines" 40 "SELECT count(*) FROM lines"
