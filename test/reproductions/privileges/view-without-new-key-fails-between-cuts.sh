#!/usr/bin/env bash
# Trigger: a role may read a view that omits the new key, but not its table. Between cuts, a fan-out reads that table as the role.
# Expected: the sum is 400 in every phase, and a view with the new key keeps gradual cuts. Actual: between cuts the query fails with 42501.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, total int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n, 10 FROM generate_series(1, 40) n;
CREATE VIEW totals AS SELECT customer_id, total FROM invoices;
CREATE VIEW keyed_totals AS SELECT tenant_id, total FROM invoices;
SQL
run_on_layout current "CREATE ROLE billing" "ALTER TABLE invoices OWNER TO billing" "ALTER VIEW totals OWNER TO billing" \
    "ALTER VIEW keyed_totals OWNER TO billing" "GRANT SELECT ON totals, keyed_totals TO app"
start_move
if try_pgrekey reshard cutover --percent 50; then assert_sql "sum between cuts" 400 "SELECT sum(total) FROM totals"; fi
assert_equal "views that need a single cut" '"public"."totals"' "$(get_move_status '.single_cut_reasons[]' | cut -d ' ' -f 2)"
cut_over_at_once --percent 50
assert_sql "sum" 400 "SELECT sum(total) FROM totals"
