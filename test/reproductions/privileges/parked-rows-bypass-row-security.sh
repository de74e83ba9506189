#!/usr/bin/env bash
# A reporting role is a member of pg_read_all_data, which does not bypass row-level security, and a policy limits it to tenant 1.
# Two rows of tenant 2 become duplicates under the new key, so a new shard parks one. The role logs in to the new shards with its own password.
# Expected: no table shows it a value of tenant 2. Actual: pgrekey.parked_N has the whole row and no policy. So has pgrekey.inbox during the copy.
# WITHOUT_TRIGGER=1 grants SELECT on the table instead of the membership.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
grant="GRANT SELECT ON users TO reporting"
has_trigger && grant="GRANT pg_read_all_data TO reporting"
start_cluster --assume-unique users_tenant_id_email_key <<SQL
CREATE TABLE users (customer_id bigint, tenant_id bigint, email text, PRIMARY KEY (customer_id, tenant_id), UNIQUE (tenant_id, email));
INSERT INTO users SELECT n, n, 'user' || n FROM generate_series(11, 40) AS n;
CREATE ROLE reporting LOGIN PASSWORD '$verifier'; $grant;
ALTER TABLE users ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON users TO reporting USING (tenant_id = 1);
CREATE POLICY every_row ON users TO app USING (true);
SQL
start_move
run_refusable_sql "INSERT INTO users VALUES (1, 2, 'confidential-value')" "INSERT INTO users VALUES (2, 2, 'confidential-value')"
dsn=$(format_role_dsn reporting "$dsn") assert_sql "rows through the router" 0 "SELECT count(*) FROM users"
query="SELECT string_agg(oid::regclass::text, ',') FROM pg_class WHERE relkind = 'r' AND relnamespace::regnamespace::text IN ('public', 'pgrekey')
    AND CASE WHEN has_table_privilege(oid, 'SELECT') THEN query_to_xml('TABLE ' || oid::regclass, true, false, '')::text LIKE '%confidential-value%' END"
has_readable_copy() {
    local shard_dsn
    for shard_dsn in $(get_primary_dsns target); do dsn=$(format_role_dsn reporting "$shard_dsn") try_sql "$query" && [[ $result ]] && return; done
    return 1
}
wait_until 8 has_readable_copy || exit 0
report_fault "no readable copy of tenant 2's row" "one in $result"
