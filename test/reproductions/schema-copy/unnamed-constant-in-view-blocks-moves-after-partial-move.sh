#!/usr/bin/env bash
# Trigger: a view's subquery selects NULL or a string without an alias, as in a UNION's second branch or in EXISTS (SELECT 'x' ...).
# A partial move's copy deparses `NULL::text` as `NULL::text AS text`, which respellDefinition does not know. WITHOUT_TRIGGER=1 adds an alias.
# Expected: another move can be planned. Actual: every later plan is refused, because the view differs between the shards.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
timeout_seconds=120 column_alias='AS kind'
if has_trigger; then column_alias=''; fi
start_cluster --shards 1 <<SQL
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE TABLE credits (customer_id bigint PRIMARY KEY);
CREATE VIEW documents AS SELECT * FROM (
    SELECT customer_id, 'invoice' AS kind FROM invoices UNION ALL SELECT customer_id, 'credit' $column_alias FROM credits) AS document;
INSERT INTO invoices SELECT generate_series(1, 40);
SQL
run_pgrekey reshard run --add-shards 1
run_pgrekey reshard retire --yes
assert_pgrekey reshard plan --key customer_id --shards 3
