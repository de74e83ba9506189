#!/usr/bin/env bash
# Trigger: a point read in a simple query casts a long text to a domain over varchar(4), or multiplies an integer by -2147483648.
# Expected: the cast truncates the text, and the product overflows with 22003, as on one server. Actual: 22001, and a bigint.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<'SQL'
CREATE DOMAIN short_code AS varchar(4);
CREATE TABLE invoices (customer_id bigint, id bigint, code short_code, amount integer, PRIMARY KEY (customer_id, id));
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 'abcd', 2)"
condition="customer_id = 1 AND id >= 1"
if has_trigger; then condition="customer_id = 1 AND id = 1"; fi
assert_sql "the ID" 1 "SELECT id FROM invoices WHERE $condition AND code = 'abcdef'::short_code"
assert_sqlstate_or_refusal "the product" 22003 "SELECT amount * -2147483648 FROM invoices WHERE $condition"
