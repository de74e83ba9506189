#!/usr/bin/env bash
# An AFTER ROW trigger stores in each line the total of its invoice. One COPY stores 1,000 invoices of customer 1, each with 3 lines of 10.
# Promise: sql.md "COPY"; guarantees.md "Differences from one server". PostgreSQL fires AFTER triggers after the last row of the COPY.
# Expected: every line has total 30, or a refusal. Actual: the lines of an invoice that spans two batches have total 20.
# WITHOUT_TRIGGER=1 stores the same rows by one INSERT.
. "$(dirname "$0")/../lib.sh"
start_cluster --assume-colocated store_total <<'SQL'
CREATE TABLE lines (customer_id bigint, invoice_id int, line_number int, amount int, total int, PRIMARY KEY (customer_id, invoice_id, line_number));
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE lines SET total = (SELECT sum(amount) FROM lines WHERE customer_id = NEW.customer_id AND invoice_id = NEW.invoice_id)
    WHERE customer_id = NEW.customer_id AND invoice_id = NEW.invoice_id AND line_number = NEW.line_number;
    RETURN NULL;
END $$;
CREATE TRIGGER store_total AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION store_total();
SQL
printf '%s\n' 1,{1..1000},{1..3},10 >"$work_directory/lines.csv"
if [[ ${WITHOUT_TRIGGER:-} == 1 ]]; then run_sql "INSERT INTO lines VALUES $(sed 's/.*/(&)/' "$work_directory/lines.csv" | paste -sd ,)"
else run_refusable_sql "\\copy lines (customer_id, invoice_id, line_number, amount) FROM '$work_directory/lines.csv' (FORMAT csv)"; fi
assert_sql "totals" 30 "SELECT DISTINCT total FROM lines ORDER BY 1"
echo "as expected"
