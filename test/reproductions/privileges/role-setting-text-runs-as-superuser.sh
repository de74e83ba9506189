#!/usr/bin/env bash
# On an attached shard the ordinary role web gives itself two defaults, which any role may do. The first value contains " GRANTED BY ",
# and the second the text of a statement that creates a role without login. The operator moves to managed shards.
# Expected: both values stay text, and the new shards have them. Actual: a regular expression for memberships removes the first value's
# closing quote from the role script, so the new shards run the second value as SQL, as the superuser.
# WITHOUT_TRIGGER=1 writes "granted by" in lower case.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
words='granted by'
has_trigger && words='GRANTED BY'
start_server 0
attach_servers 0 <<<'CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));'
dsn=${mover_dsns[0]/mover@/web@} run_sql "ALTER ROLE web SET application_name = 'access $words security'" \
    "ALTER ROLE web SET search_path = '; CREATE ROLE made_from_text; --', public"
query="SELECT to_regrole('made_from_text') IS NOT NULL, rolconfig FROM pg_roles WHERE rolname = 'web'"
dsn=${admin_dsns[0]} run_sql "$query"; expected=$result
timeout_seconds=30 start_move
run_on_layout target "$query"
assert_equal "the existence of role made_from_text and the settings of web:" "$expected" "$result"
