#!/usr/bin/env bash
# Trigger: a deferrable, initially immediate AFTER ROW trigger stores in each line the total of its invoice. One COPY stores 3,500 invoices,
# each with 3 lines of 10. With 101 columns, those are over a million values. IS_DYNAMIC=1 has an ordinary trigger with EXECUTE instead.
# Expected: every line has total 30, or a refusal. Actual: lines of an invoice that spans two batches have a part of the total.
# WITHOUT_TRIGGER=1 copies 3,000 invoices, which are less than a million values.
. "$(dirname "$0")/../lib.sh"
update='UPDATE lines SET total = (SELECT sum(amount) FROM lines WHERE customer_id = $1 AND invoice_id = $2)
    WHERE customer_id = $1 AND invoice_id = $2 AND line_number = $3'
if [[ ${IS_DYNAMIC:-} ]]; then
    statement="EXECUTE '$update' USING NEW.customer_id, NEW.invoice_id, NEW.line_number" trigger="TRIGGER store_total AFTER INSERT ON lines"
    [[ ! ${QUERIES_NAME:-} ]] || statement="DECLARE relation text; BEGIN
        SELECT indrelid::regclass INTO relation FROM pg_index WHERE indexrelid = 'lines_pkey'::regclass;
        EXECUTE format('${update//lines/%1\$I}', relation) USING NEW.customer_id, NEW.invoice_id, NEW.line_number; END"
else
    statement=${update//\$1/NEW.customer_id} statement=${statement//\$2/NEW.invoice_id} statement=${statement//\$3/NEW.line_number}
    trigger="CONSTRAINT TRIGGER store_total AFTER INSERT ON lines DEFERRABLE"
fi
start_cluster --assume-colocated store_total <<SQL
CREATE TABLE lines (customer_id bigint, invoice_id int, line_number int, amount int, total int, $(printf 'attribute%d int, ' {1..96})
    PRIMARY KEY (customer_id, invoice_id, line_number));
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS \$\$ BEGIN $statement; RETURN NULL; END \$\$;
CREATE $trigger FOR EACH ROW EXECUTE FUNCTION store_total();
SQL
invoice_count=3500; [[ ! ${WITHOUT_TRIGGER:-} ]] || invoice_count=3000
seq $invoice_count | awk -v suffix="$(printf ',0%.0s' {1..97})" '{ for (line = 1; line <= 3; line++) print "1," $1 "," line ",10" suffix }' \
    >"$work_directory/lines.csv"
run_refusable_sql "\\copy lines FROM '$work_directory/lines.csv' (FORMAT csv)"
assert_sql totals 30 "SELECT DISTINCT total FROM lines ORDER BY 1"
