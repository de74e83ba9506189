#!/usr/bin/env bash
# Trigger: the old shard has ALTER FUNCTION unaccent(text) IMMUTABLE and an index on unaccent(name). pg_dump omits changes to the
# members of an extension, so the function is STABLE on the new shard.
# Expected: the plan refuses the function, or the move reaches the cutover.
# Actual: the plan accepts. After the whole copy, the index build repeats 42P17 without end, and the status blames direct DDL.
. "$(dirname "$0")/../lib.sh"
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE EXTENSION unaccent"
expression='lower(name)'
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    dsn=${admin_dsns[0]} run_sql "ALTER FUNCTION unaccent(text) IMMUTABLE"
    expression='unaccent(name)'
fi
attach_servers 0 <<<"CREATE TABLE contacts (customer_id bigint, tenant_id bigint, name text, PRIMARY KEY (customer_id, tenant_id));
    CREATE INDEX ON contacts ($expression)"
run_sql "INSERT INTO contacts VALUES (1, 1, 'Café')"
run_move --shards 1
assert_sql "row count" 1 "SELECT count(*) FROM contacts WHERE tenant_id = 1 AND unaccent(name) = 'Cafe'"
