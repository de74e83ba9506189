#!/usr/bin/env bash
# A BEFORE INSERT trigger subtracts the discount of the row's own customer. An upsert on the generated key proposes customer 2,
# and conflicts with a row of customer 1, which is on another shard.
# Promise: sql.md "Generated keys"; planning.md "Triggers" (the trigger uses only rows with the key of NEW).
# Expected: price 80, or a refusal. Actual: price 100, because the trigger runs on the shard of customer 1 and finds no discount.
# WITHOUT_TRIGGER=1 proposes customer 1, which has the same discount.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated apply_discount <<'SQL'
CREATE TABLE discounts (customer_id bigint PRIMARY KEY, amount int NOT NULL);
CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, price int);
CREATE FUNCTION apply_discount() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.price := NEW.price - coalesce((SELECT amount FROM discounts WHERE customer_id = NEW.customer_id), 0);
    RETURN NEW;
END $$;
CREATE TRIGGER apply_discount BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION apply_discount();
SQL
run_sql "INSERT INTO discounts VALUES (1, 20), (2, 20)" "INSERT INTO orders VALUES (7, 1, 50)"
customer_id=2
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || customer_id=1
run_refusable_sql "INSERT INTO orders VALUES (7, $customer_id, 100) ON CONFLICT (id) DO UPDATE SET price = excluded.price"
assert_sql "price" 80 "SELECT price FROM orders"
echo "as expected"
