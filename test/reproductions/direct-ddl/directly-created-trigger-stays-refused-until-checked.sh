#!/usr/bin/env bash
# Trigger: two triggers are created directly on each shard. One counts a customer's invoices, and the other all notes.
# Expected: the first works. Writes that run the second are refused, also in COPY and after an unrelated migration, until a migration assumes it.
# WITHOUT_TRIGGER=1 creates only the first.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, id int, earlier_count int); CREATE TABLE notes (LIKE invoices)"
run_on_layout current "SET ROLE app" "CREATE FUNCTION count_own() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.earlier_count := (SELECT count(*) FROM invoices WHERE customer_id = NEW.customer_id); RETURN NEW; END';
    CREATE FUNCTION count_all() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.earlier_count := (SELECT count(*) FROM notes); RETURN NEW; END';
    CREATE TRIGGER count_own BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION count_own()"
[[ ${WITHOUT_TRIGGER:-} ]] || run_on_layout current "SET ROLE app" "CREATE TRIGGER count_all BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION count_all()"
run_sql "ALTER TABLE invoices ADD note text" "INSERT INTO invoices (customer_id, id) VALUES (1, 1)"
assert_sql "count of the customer's invoices" 1 "INSERT INTO invoices (customer_id, id) VALUES (1, 2) RETURNING earlier_count"
[[ ! ${WITHOUT_TRIGGER:-} ]] || exit 0
for write in "INSERT INTO notes (customer_id) VALUES (1)" "\\copy notes (customer_id) FROM PROGRAM 'echo 1'"; do
    try_sql "$write" || true
    [[ $result == *'without a router'* ]] || report_fault "a refusal of $write" "$result"
done
run_sql "BEGIN" "SET LOCAL pgrekey.assume_colocated = 'count_assumed'" "ALTER TRIGGER count_all ON notes RENAME TO count_assumed" \
    "INSERT INTO notes (customer_id) VALUES (1)" "COMMIT"
assert_sql "count under the assumption" 1 "INSERT INTO notes (customer_id) VALUES (1) RETURNING earlier_count"
