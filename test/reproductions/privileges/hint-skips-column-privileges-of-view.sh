#!/usr/bin/env bash
# Trigger: a role may read a table, and one column of a view of it. It reads another column of the view with a routing hint.
# Expected: 42501, as without the hint. Actual: the row, because the expanded view accepts a privilege on any of its columns.
# The role learns nothing that the table lacks. WITHOUT_TRIGGER=1 omits the hint.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<SQL
CREATE TABLE orders (customer_id bigint PRIMARY KEY, amount bigint); INSERT INTO orders VALUES (1, 100), (2, 200);
CREATE VIEW report AS TABLE orders;
CREATE ROLE support LOGIN PASSWORD '$verifier'; GRANT SELECT ON orders TO support; GRANT SELECT (customer_id) ON report TO support;
SQL
hint=''
if has_trigger; then hint='/* pgrekey: customer_id=1 */'; fi
dsn=$(format_role_dsn support "$dsn") assert_sqlstate_or_refusal "the view's column amount" 42501 "SELECT amount FROM report $hint"
