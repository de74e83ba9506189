#!/usr/bin/env bash
# Trigger: a statement trigger upserts the total of each invoice in its transition table. One COPY stores over a million values.
# Expected: every total is 30, or 0A000.
# WITHOUT_TRIGGER=1 copies less than a million values.
. "$(dirname "$0")/../lib.sh"
sum='sum(amount) FROM lines WHERE customer_id = line.customer_id AND invoice_id = line.invoice_id'
statement="INSERT INTO totals SELECT line.customer_id, line.invoice_id, $sum ON CONFLICT (customer_id, invoice_id) DO UPDATE SET total = excluded.total"
[[ ! ${UPDATES_ONCE:-} ]] ||
    statement="UPDATE totals SET total = (SELECT $sum) WHERE customer_id = line.customer_id AND invoice_id = line.invoice_id AND total IS NULL"
start_cluster --assume-colocated store_totals <<SQL
CREATE TABLE lines (customer_id bigint, invoice_id int, line_number int, amount int, $(printf 'attribute%d int, ' {1..97})
    PRIMARY KEY (customer_id, invoice_id, line_number));
CREATE TABLE totals (customer_id bigint, invoice_id int, total int, PRIMARY KEY (customer_id, invoice_id));
CREATE FUNCTION store_totals() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS 'DECLARE line record; BEGIN
    FOR line IN SELECT customer_id, invoice_id FROM new_rows LOOP
        $statement;
    END LOOP;
    RETURN NULL;
END';
CREATE TRIGGER store_totals AFTER INSERT ON lines REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION store_totals();
SQL
invoice_count=3500; [[ ! ${WITHOUT_TRIGGER:-} ]] || invoice_count=3000
seq $invoice_count | awk -v suffix="$(printf ',0%.0s' {1..97})" '{ for (line = 1; line <= 3; line++) print "1," $1 "," line ",10" suffix }' \
    >"$work_directory/lines.csv"
copy="\\copy lines FROM '$work_directory/lines.csv' (FORMAT csv)"
[[ ! ${UPDATES_ONCE:-} ]] || run_sql "INSERT INTO totals SELECT 1, generate_series(1, $invoice_count)"
assert_sql_or_refusal totals 30 "$copy" "SELECT DISTINCT total FROM totals"
