#!/usr/bin/env bash
# Trigger: during a move, an UPDATE assigns a unique column of a referenced table. The router omits an assignment that it finds unchanged.
# Expected: each new value is stored, also if it is equal to the old one, and a trigger that tests for the assignment sees it.
# Actual: arrays of char(n) and bit(n) are compared by the first character of each element, and tsvector_update_trigger skips the row.
# WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE EXTENSION citext;
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, email citext, amount numeric, period interval, countries char(2)[],
    masks bit(2)[], title text, words tsvector, PRIMARY KEY (tenant_id, id), UNIQUE (tenant_id, email, amount, period, countries, masks, title));
CREATE TABLE invoice_lines (customer_id bigint, tenant_id bigint, invoice_id bigint, PRIMARY KEY (tenant_id, invoice_id),
    FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
INSERT INTO invoices VALUES (1, 1, 1, 'ann', 1.0, '1 day', '{DE}', '{10}', 'rent');
CREATE TRIGGER set_words BEFORE INSERT OR UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.simple', title);
SQL
[[ ${WITHOUT_TRIGGER:-} ]] || start_move
assert_assignment() { # COLUMN VALUE
    assert_sql "$1" "$2" "UPDATE invoices SET $1 = '$2' WHERE customer_id = 1" "SELECT $1 FROM invoices"
}
assert_assignment email Ann
assert_assignment amount 1.00
assert_assignment period 24:00:00
assert_assignment countries '{DK}'
assert_assignment masks '{11}'
assert_sql words "'rent':1" "UPDATE invoices SET title = title WHERE words IS NULL" "SELECT words FROM invoices"
