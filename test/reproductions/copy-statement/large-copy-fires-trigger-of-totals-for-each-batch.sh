#!/usr/bin/env bash
# Trigger: one COPY has over a million values. A statement trigger recomputes a stored total, whose own trigger records each new value.
# Expected: the history has only the final total, or 0A000. Actual: it also has the partial total of the first batch.
# WITHOUT_TRIGGER=1 copies less than a million values.
. "$(dirname "$0")/../lib.sh"
line_count=10500; [[ ! ${WITHOUT_TRIGGER:-} ]] || line_count=9000
start_cluster --assume-colocated all <<SQL
CREATE TABLE lines (customer_id bigint $(printf ', amount%d int' {1..99}));
CREATE TABLE totals (customer_id bigint PRIMARY KEY, total int);
CREATE TABLE history (LIKE totals);
CREATE FUNCTION recompute_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
    UPDATE totals SET total = (SELECT sum(amount1) FROM lines WHERE lines.customer_id = totals.customer_id)
    WHERE customer_id IN (SELECT customer_id FROM new_rows);
    RETURN NULL;
END';
CREATE TRIGGER recompute_total AFTER INSERT ON lines REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION recompute_total();
CREATE FUNCTION record_total() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history SELECT NEW.*; RETURN NULL; END';
CREATE TRIGGER record_total AFTER UPDATE ON totals FOR EACH ROW EXECUTE FUNCTION record_total();
SQL
run_sql "INSERT INTO totals VALUES (1, 0)"
seq $line_count | sed "s/.*/1$(printf ',1%.0s' {1..99})/" >"$work_directory/lines.csv"
assert_sql_or_refusal "the recorded totals" $line_count "\\copy lines FROM '$work_directory/lines.csv' (FORMAT csv)" "SELECT total FROM history"
