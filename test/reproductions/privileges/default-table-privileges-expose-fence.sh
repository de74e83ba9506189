#!/usr/bin/env bash
# The schema file has ALTER DEFAULT PRIVILEGES GRANT SELECT, INSERT, UPDATE, DELETE ON TABLES TO web. A policy limits web to tenant 1.
# During the cutover web logs in to the shards with its own password, and deletes the fence's state.
# Promise: not even pgrekey_restricted can change the fence.
# Expected: 42501. Actual: the default applies to every table of the schema pgrekey, including the fence, the commit decisions and the parked rows.
# WITHOUT_TRIGGER=1 grants the same privileges on the application's table only.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
grant='GRANT SELECT, INSERT, UPDATE, DELETE ON users TO web;'
has_trigger && grant+='ALTER DEFAULT PRIVILEGES GRANT SELECT, INSERT, UPDATE, DELETE ON TABLES TO web;'
start_cluster <<SQL
CREATE ROLE web LOGIN PASSWORD '$verifier';
CREATE TABLE users (customer_id bigint, tenant_id bigint, email text, PRIMARY KEY (customer_id, tenant_id));
$grant
SQL
start_move
run_on_layout current "SELECT string_agg(relname, ',' ORDER BY relname) FROM pg_class WHERE relnamespace = 'pgrekey'::regnamespace AND relkind = 'r' AND has_table_privilege('web', oid, 'UPDATE')"
writable_tables=$result
dsn=$(format_role_dsn web "$(get_primary_dsns current | head -n 1)")
try_sql BEGIN "WITH changed AS (UPDATE pgrekey.range_state SET mode = 'closed' RETURNING 1) SELECT count(*) FROM changed" ROLLBACK || exit 0
report_fault "SQLSTATE 42501 for an UPDATE of the fence" "$result changed rows; web can write $writable_tables"
