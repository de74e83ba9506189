#!/usr/bin/env bash
# An AFTER statement trigger stores, for each row of its transition table, whether the table has the next line. One COPY stores 30,000 lines of one customer.
# Promise: sql.md "COPY" (an AFTER trigger that reads the table gets all rows together, up to a million values). Expected: 1 last line, or a refusal. Actual: 4.
# VARIANT=check has a trigger that only checks that entries are complete, and gets a false error. WITHOUT_TRIGGER=1 stores the same rows by one INSERT.
. "$(dirname "$0")/../lib.sh"
check_sql=''; [[ ${VARIANT:-} != check ]] || check_sql="IF EXISTS (SELECT FROM entries GROUP BY customer_id HAVING count(*) % 3 <> 0) THEN RAISE 'incomplete entry'; END IF;"
start_cluster --assume-colocated all <<SQL
CREATE TABLE entries (customer_id bigint, line_number int, PRIMARY KEY (customer_id, line_number));
CREATE TABLE links (customer_id bigint, line_number int, has_next boolean, PRIMARY KEY (customer_id, line_number));
CREATE FUNCTION add_links() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    $check_sql
    INSERT INTO links SELECT customer_id, line_number,
        EXISTS (SELECT FROM entries WHERE entries.customer_id = new_rows.customer_id AND entries.line_number = new_rows.line_number + 1) FROM new_rows;
    RETURN NULL;
END \$\$;
CREATE TRIGGER add_links AFTER INSERT ON entries REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION add_links();
SQL
seq -f '1,%g' 30000 >"$work_directory/entries.csv"
if [[ ${WITHOUT_TRIGGER:-} == 1 ]]; then run_sql "INSERT INTO entries SELECT 1, generate_series(1, 30000)"
else run_refusable_sql "\\copy entries FROM '$work_directory/entries.csv' (FORMAT csv)"; fi
assert_sql "number of last lines" 1 "SELECT count(*) FROM links WHERE NOT has_next"
echo "as expected"
