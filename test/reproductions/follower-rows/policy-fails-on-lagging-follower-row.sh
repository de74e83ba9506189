#!/usr/bin/env bash
# Trigger: between cuts, an acknowledged UPDATE corrects the rows that a policy cannot evaluate, and a query runs before the streams have applied it.
# The WAL senders are suspended only to make that moment easy to hit. WITHOUT_TRIGGER=1 makes no cut.
# Expected: the query counts 40 rows. Actual: it fails with 22012 for a value that no row has any more.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
. "$(dirname "$0")/../support/roles.bash"
start_cluster --shards 1 <<SQL
CREATE TABLE lines (customer_id bigint, tenant_id bigint, total int, quantity int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO lines SELECT n, n, 100, 0 FROM generate_series(1, 40) n;
CREATE ROLE auditor LOGIN PASSWORD '$verifier'; GRANT SELECT ON lines TO auditor; GRANT ALL ON lines TO app;
ALTER TABLE lines ENABLE ROW LEVEL SECURITY;
CREATE POLICY all_lines ON lines TO app USING (true);
CREATE POLICY expensive_lines ON lines TO auditor USING (total / quantity > 10);
SQL
start_move --shards=1
if has_trigger; then cut_over_at_once --percent 50; fi
for layout in current target; do
    run_on_layout $layout "SELECT active_pid FROM pg_replication_slots WHERE slot_type = 'logical' AND active AND NOT temporary"
    suspend_process "$result"
done
run_sql "UPDATE lines SET quantity = 1"
dsn=$(format_role_dsn auditor "$dsn") assert_sql_or_refusal "row count" 40 "SELECT count(*) FROM lines"
