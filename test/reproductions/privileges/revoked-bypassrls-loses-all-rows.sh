#!/usr/bin/env bash
# An attached shard has a table with FORCE ROW LEVEL SECURITY, and its login has BYPASSRLS, as the plan demands. Just after `reshard start`
# the attribute is removed, as by a tool that resets roles to their declared state. Nothing else changes.
# Expected: the move stops with an error (as pg_dump does, by row_security = off), or keeps every row. Actual: the policy hides
# every row from the copy and from the verification. `cutover` and `retire` succeed, and the table is empty.
# WITHOUT_TRIGGER=1 keeps the attribute.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "ALTER ROLE mover BYPASSRLS"
attach_servers 0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n % 4 FROM generate_series(1, 400) AS n;
ALTER TABLE invoices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON invoices USING (tenant_id::text = current_setting('app.tenant', true));
SQL
statements=("SET app.tenant = 1" "SELECT count(*) FROM invoices")
assert_sql "invoices of tenant 1 before the move" 100 "${statements[@]}"
run_refusable_pgrekey reshard start --key tenant_id --shards 2
if has_trigger; then dsn=${admin_dsns[0]} run_sql "ALTER ROLE mover NOBYPASSRLS"; fi
# A move that stops is a right outcome, provided that the rows are still served.
if timeout_seconds=40 try_pgrekey reshard cutover && try_pgrekey reshard retire --yes; then outcome=retire; else outcome="a stopped move"; has_trigger || fail_setup "$result"; fi
assert_sql "invoices of tenant 1 after $outcome:" 100 "${statements[@]}"
