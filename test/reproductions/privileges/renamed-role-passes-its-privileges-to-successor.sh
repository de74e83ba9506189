#!/usr/bin/env bash
# The administrator renames the role "analyst" on every shard, and creates a new role of that name, with another password and no grants.
# 3 s later the new role logs in through the router.
# Promise: the router reaches shards as the client's own role.
# Expected: current_user is analyst, and 42501. Actual: the pool is keyed by the name, so the client gets the
# connections of the renamed role, with all its privileges, for as long as traffic keeps them open.
# WITHOUT_TRIGGER=1 omits the first role's earlier session.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<SQL
CREATE TABLE salaries (customer_id bigint PRIMARY KEY, amount bigint);
INSERT INTO salaries VALUES (1, 1000), (2, 2000);
CREATE ROLE analyst LOGIN PASSWORD '$verifier';
GRANT SELECT ON salaries TO analyst;
SQL
old_dsn=$(format_role_dsn analyst "$dsn")
if has_trigger; then dsn=$old_dsn assert_sql "the first role's sum" 3000 "SELECT sum(amount) FROM salaries"; fi
dsn=$(get_primary_dsns current | head -n 1) run_sql BEGIN "CREATE ROLE sample PASSWORD 'other'" "SELECT rolpassword FROM pg_authid WHERE rolname = 'sample'"
run_on_layout current "ALTER ROLE analyst RENAME TO former_analyst; ALTER ROLE former_analyst NOLOGIN; CREATE ROLE analyst LOGIN PASSWORD '$result'"
sleep 3
dsn=${old_dsn/:secret@/:other@}
assert_sqlstate_or_refusal "the new role" 42501 "SELECT current_user, amount FROM salaries WHERE customer_id = 1"
