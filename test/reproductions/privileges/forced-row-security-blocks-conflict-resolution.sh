#!/usr/bin/env bash
# Trigger: on an attached cluster, a SECURITY DEFINER trigger logs deletes in a table with FORCE ROW LEVEL SECURITY, whose policy admits every row.
# The operator resolves a duplicate with `reshard conflicts resolve`, "which deletes a row with its triggers and cascades".
# Expected: the row is deleted and logged. Actual: 42501, query would be affected by row-level security policy.
# WITHOUT_TRIGGER=1 does not force the row-level security.
. "$(dirname "$0")/../lib.sh"
[[ ${WITHOUT_TRIGGER:-} ]] && force='NO FORCE' || force=FORCE
start_server 1
dsn=${admin_dsns[1]} run_sql "ALTER ROLE mover BYPASSRLS"
attach_servers 1 <<SQL
CREATE TABLE invoices (customer_id bigint, id bigint, tenant_id bigint NOT NULL, PRIMARY KEY (customer_id, id));
CREATE TABLE deletions (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, id bigint);
CREATE FUNCTION log_deletion() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
AS 'BEGIN INSERT INTO public.deletions VALUES (OLD.customer_id, OLD.tenant_id, OLD.id); RETURN NULL; END';
CREATE TRIGGER log_deletion AFTER DELETE ON invoices FOR EACH ROW EXECUTE FUNCTION log_deletion();
INSERT INTO invoices SELECT 0, n, n FROM generate_series(1, 20) n;
ALTER TABLE deletions ENABLE ROW LEVEL SECURITY, $force ROW LEVEL SECURITY;
CREATE POLICY all_rows ON deletions USING (true);
SQL
run_move --shards 2 --assume-unique all --assume-colocated all
for new_dsn in $(get_primary_dsns target); do
    dsn=$new_dsn run_sql "SELECT min(tenant_id) FROM invoices"
    run_sql "INSERT INTO invoices VALUES (1, 1, $result)"
done
find_row_id() { row_id=$("$PGREKEY" reshard conflicts list --json | jq -er 'first(.. | .id? | strings)'); }
wait_until 20 find_row_id || fail_setup "no conflict is listed: $("$PGREKEY" reshard conflicts list --json)"
assert_pgrekey reshard conflicts resolve --yes --delete-row "$row_id"
assert_sql "count of logged deletions" 1 "SELECT count(*) FROM deletions"
