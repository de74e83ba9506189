#!/usr/bin/env bash
# A role may update a reference table, but has no SELECT privilege on its column api_key. It updates another column, and reads
# the setting pgrekey.reference_row in the same transaction, through the router. No move runs.
# Expected: as on one PostgreSQL, the role cannot obtain api_key. Actual: the setting has the text of the whole row.
# WITHOUT_TRIGGER=1 omits the UPDATE.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --reference-table gateways <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY);
INSERT INTO orders VALUES (1), (2);
CREATE TABLE gateways (id integer PRIMARY KEY, is_enabled boolean, api_key text);
INSERT INTO gateways VALUES (1, true, 'confidential-value');
CREATE ROLE support LOGIN PASSWORD '$verifier';
GRANT SELECT ON orders TO support;
GRANT SELECT (id, is_enabled), UPDATE ON gateways TO support;
SQL
dsn=$(format_role_dsn support "$dsn")
assert_sqlstate_or_refusal "SELECT api_key" 42501 "SELECT api_key FROM gateways"
update="SELECT 1"
has_trigger && update="UPDATE gateways SET is_enabled = false WHERE id = 1"
try_sql BEGIN "$update" "SELECT current_setting('pgrekey.reference_row', true) FROM orders" ROLLBACK || true
[[ $result != *confidential-value* ]] || report_fault "no value of the column api_key" "$result"
