#!/usr/bin/env bash
# A statement trigger increments the version of each customer that is in its transition table. One COPY stores 20,000 rows of customer 1.
# Promise: sql.md "COPY" and "Writes"; guarantees.md "Differences from one server". Expected: version 1, or a refusal. Actual: version 3.
# WITHOUT_TRIGGER=1 stores the same rows by one INSERT.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated increment_version <<'SQL'
CREATE TABLE customers (customer_id bigint PRIMARY KEY, version int NOT NULL DEFAULT 0);
CREATE TABLE entries (customer_id bigint REFERENCES customers, line_number int, PRIMARY KEY (customer_id, line_number));
CREATE FUNCTION increment_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE customers SET version = version + 1 WHERE customer_id IN (SELECT customer_id FROM new_rows);
    RETURN NULL;
END $$;
CREATE TRIGGER increment_version AFTER INSERT ON entries REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION increment_version();
SQL
run_sql "INSERT INTO customers VALUES (1)"
seq -f '1,%g' 20000 >"$work_directory/entries.csv"
if [[ ${WITHOUT_TRIGGER:-} == 1 ]]; then run_sql "INSERT INTO entries SELECT 1, generate_series(1, 20000)"
else run_refusable_sql "\\copy entries FROM '$work_directory/entries.csv' (FORMAT csv)"; fi
assert_sql "version" 1 "SELECT version FROM customers"
echo "as expected"
