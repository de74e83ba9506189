#!/usr/bin/env bash
# Trigger: a trigger's ON CONFLICT names an index expression with a cast to timestamp.
# Expected: one total for each customer and month. Actual: 42P10, because the cast gets a wrapper and matches no index.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated all <<'SQL'
CREATE TABLE orders (customer_id int, day date, PRIMARY KEY (customer_id, day));
CREATE TABLE totals (customer_id int, day date, order_count int, PRIMARY KEY (customer_id, day));
CREATE UNIQUE INDEX ON totals (customer_id, date_trunc('month', day::timestamp));
CREATE FUNCTION count_order() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO totals VALUES (NEW.customer_id, NEW.day, 1)
    ON CONFLICT (customer_id, date_trunc('month', day::timestamp)) DO UPDATE SET order_count = totals.order_count + 1;
    RETURN NULL;
END $$;
CREATE TRIGGER count_order AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION count_order();
SQL
assert_sql "order counts" "2 1" "INSERT INTO orders VALUES (1, '2026-01-01'), (1, '2026-01-02'), (2, '2026-01-01')" \
    "SELECT order_count FROM totals ORDER BY customer_id"
