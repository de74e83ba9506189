#!/usr/bin/env bash
# Trigger: a role reads several shards of a table with keys under --assume-unique. It may neither read a view's key column nor execute an index's function.
# Expected: the rows. Actual: 42501, if the check of assumed keys reads them with the role's privileges.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --assume-unique all <<SQL
CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id bigint NOT NULL);
CREATE VIEW numbered_invoices AS SELECT id AS invoice_number, customer_id FROM invoices;
CREATE FUNCTION normalize_email(email text) RETURNS text IMMUTABLE RETURN lower(email);
REVOKE EXECUTE ON FUNCTION normalize_email FROM PUBLIC;
GRANT EXECUTE ON FUNCTION normalize_email TO app;
CREATE TABLE users (customer_id bigint PRIMARY KEY, email text);
CREATE UNIQUE INDEX ON users (normalize_email(email));
CREATE ROLE reporting LOGIN PASSWORD '$verifier';
GRANT SELECT (customer_id) ON numbered_invoices TO reporting;
GRANT SELECT ON users TO reporting;
SQL
run_sql "INSERT INTO invoices VALUES (1, 1), (2, 2)" "INSERT INTO users VALUES (1, 'a'), (2, 'b')"
dsn=$(format_role_dsn reporting "$dsn")
assert_sql "customers of the table" "1 2" "SELECT customer_id FROM users ORDER BY 1"
assert_sql "customers of the view" "1 2" "SELECT customer FROM numbered_invoices AS renamed (number, customer) ORDER BY 1"
