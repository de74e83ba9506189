#!/usr/bin/env bash
# Between cuts, each client deletes its own order with the items, and creates it again under another customer and tenant. A trigger stores the sum of the items.
# There is no fault and no concurrent cut. Expected: each total is the sum of the order's two items.
# Actual: some totals include items of a deleted order, which the stream delivered after the INSERT.
# WITHOUT_TRIGGER=1 keeps each order's customer and tenant.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
start_cluster --assume-colocated all <<'SQL'
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int DEFAULT 0);
CREATE TABLE items (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, order_id bigint REFERENCES orders ON DELETE CASCADE, amount int);
CREATE INDEX ON items (order_id);
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE orders SET total = (SELECT sum(amount) FROM items WHERE order_id = NEW.order_id) WHERE id = NEW.order_id;
    RETURN NULL;
END $$;
CREATE TRIGGER store_total AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION store_total();
INSERT INTO orders (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 40) n;
SQL
start_move --shards 2 --assume-colocated all
cut_over_at_once --percent 50
key_expression='random(1, 40)'; [[ ${WITHOUT_TRIGGER:-} != 1 ]] || key_expression=':order'
cat >"$work_directory/load.sql" <<SQL
\\set order :client_id + 1
\\set tenant $key_expression
\\set customer $key_expression
DELETE FROM orders WHERE id = :order;
INSERT INTO orders VALUES (:order, :customer, :tenant, 0);
INSERT INTO items (customer_id, tenant_id, order_id, amount) VALUES (:customer, :tenant, :order, 10), (:customer, :tenant, :order, 1);
SELECT total FROM orders WHERE id = :order \\gset
\\if :total != 11
\\shell echo total :total
\\endif
SQL
pattern='^total'
deadline=$((SECONDS + 8))
while ((SECONDS < deadline)); do
    "$POSTGRES_BIN/pgbench" -n -c 8 -T 3 -f "$work_directory/load.sql" "$dsn" >>"$work_directory/output" 2>&1 || true
    if match=$(grep -m 1 "$pattern" "$work_directory/output"); then report_fault "total 11" "$match"; fi
done
grep -q 'actually processed: [1-9]' "$work_directory/output" || fail_setup "$(head -n 3 "$work_directory/output")"
echo "as expected"
