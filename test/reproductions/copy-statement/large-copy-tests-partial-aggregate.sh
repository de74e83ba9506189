#!/usr/bin/env bash
# A statement trigger marks the invoices whose sum is too low. In a large COPY, it marks one for the sum of the first batch.
# Expected: no invoice is marked, or a refusal. Actual: one is underpaid.
# WITHOUT_TRIGGER=1 copies less than a million values.
# shellcheck source-path=SCRIPTDIR source=../lib.sh
source "$(dirname "$0")/../lib.sh"

condition='customer_id = line.customer_id AND invoice_id = line.invoice_id'
start_cluster --assume-colocated all <<SQL
CREATE TABLE lines (customer_id bigint, invoice_id int, line_number int, amount int, $(printf 'attribute%d int, ' {1..97})
    PRIMARY KEY (customer_id, invoice_id, line_number));
CREATE TABLE totals (customer_id bigint, invoice_id int, total int, status text DEFAULT 'new', PRIMARY KEY (customer_id, invoice_id));
CREATE FUNCTION store_totals() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS \$\$ DECLARE line record; BEGIN
    FOR line IN SELECT customer_id, invoice_id FROM new_rows LOOP
        UPDATE totals SET status = 'underpaid' WHERE $condition AND (SELECT sum(amount) FROM lines WHERE $condition) < 30;
    END LOOP;
    RETURN NULL;
END \$\$;
CREATE TRIGGER store_totals AFTER INSERT ON lines REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION store_totals();
SQL
invoice_count=3500; [[ ! ${WITHOUT_TRIGGER:-} ]] || invoice_count=3000
seq $invoice_count | awk -v suffix="$(printf ',0%.0s' {1..97})" '{ for (line = 1; line <= 3; line++) print "1," $1 "," line ",10" suffix }' \
    >"$work_directory/lines.csv"
run_sql "INSERT INTO totals SELECT 1, generate_series(1, $invoice_count)"
assert_sql_or_refusal "the statuses" new "\\copy lines FROM '$work_directory/lines.csv' (FORMAT csv)" "SELECT DISTINCT status FROM totals"
