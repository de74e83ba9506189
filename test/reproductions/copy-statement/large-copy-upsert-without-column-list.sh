#!/usr/bin/env bash
# Trigger: one COPY has over a million values. A statement trigger inserts each invoice's total by an upsert without a column list,
# whose DO UPDATE leaves the total unchanged.
# Expected: every total is 30, or 0A000. Actual: the router splits the COPY, the trigger fires for each batch,
# and an invoice that spans two batches keeps the partial total of the first.
# WITHOUT_TRIGGER=1 copies less than a million values.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/caveats.bash"
invoice_count=3500; has_trigger || invoice_count=3000
start_cluster --assume-colocated store_totals <<SQL
CREATE TABLE lines (customer_id bigint, invoice_id int, line_number int, amount int, $(printf 'attribute%d int, ' {1..97})
    PRIMARY KEY (customer_id, invoice_id, line_number));
CREATE TABLE totals (customer_id bigint, invoice_id int, total int, last_invoice_id int, PRIMARY KEY (customer_id, invoice_id));
CREATE FUNCTION store_totals() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS 'DECLARE line record; BEGIN
    FOR line IN SELECT customer_id, invoice_id FROM new_rows LOOP
        INSERT INTO totals SELECT line.customer_id, line.invoice_id, sum(amount)
        FROM lines WHERE customer_id = line.customer_id AND invoice_id = line.invoice_id
        ON CONFLICT (customer_id, invoice_id) DO UPDATE SET last_invoice_id = excluded.invoice_id;
    END LOOP;
    RETURN NULL;
END';
CREATE TRIGGER store_totals AFTER INSERT ON lines REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION store_totals();
SQL
seq $invoice_count | awk -v suffix="$(printf ',0%.0s' {1..97})" '{ for (line = 1; line <= 3; line++) print "1," $1 "," line ",10" suffix }' \
    >"$work_directory/lines.csv"
run_refusable_sql "\\copy lines FROM '$work_directory/lines.csv' (FORMAT csv)"
assert_sql "total|invoice_count" "30|$invoice_count" "SELECT total, count(*) FROM totals GROUP BY 1 ORDER BY 1"
