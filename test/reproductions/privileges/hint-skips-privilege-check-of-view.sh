#!/usr/bin/env bash
# A role may read a table, but has no privilege on a view of it. It reads the view with a routing hint.
# Expected: 42501, as without the hint. Actual: rows, because the router replaces the view by its query. The role learns nothing that the table lacks.
# WITHOUT_TRIGGER=1 omits the hint.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY); INSERT INTO orders VALUES (1), (2);
CREATE VIEW report AS TABLE orders;
CREATE ROLE support LOGIN PASSWORD '$verifier'; GRANT SELECT ON orders TO support;
SQL
hint=''
has_trigger && hint='/* pgrekey: customer_id=1 */'
dsn=$(format_role_dsn support "$dsn") assert_sqlstate_or_refusal "the view" 42501 "SELECT count(*) FROM report $hint"
