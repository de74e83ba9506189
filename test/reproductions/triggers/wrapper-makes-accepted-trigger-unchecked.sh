#!/usr/bin/env bash
# Trigger: accepted triggers update a sharded table, and read the transaction ID, cast a text to a time, or notify. Each gets a wrapper.
# Expected: all of them run. Actual: 0A000 for every write, because the wrapper counts as a change without a router.
. "$(dirname "$0")/../lib.sh"
statements=("NEW.transaction_id := txid_current()" "NEW.due_at := NEW.due_text::timestamptz" "NOTIFY orders" "NEW.due_at := CURRENT_TIMESTAMP")
schema="CREATE TABLE orders (customer_id int PRIMARY KEY, transaction_id bigint, due_text text, due_at timestamptz);
    CREATE TABLE totals (customer_id int PRIMARY KEY, firing_count int); INSERT INTO totals VALUES (1, 0), (2, 0);"
for index in "${!statements[@]}"; do
    schema+="CREATE FUNCTION count_firing$index() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN ${statements[index]};
        UPDATE totals SET firing_count = firing_count + 1 WHERE customer_id = NEW.customer_id; RETURN NEW; END';
        CREATE TRIGGER count_firing$index BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION count_firing$index();"
done
start_cluster --assume-colocated all <<<"$schema"
assert_sql "firing counts" "4 4" "INSERT INTO orders VALUES (1), (2)" "SELECT firing_count FROM totals"
