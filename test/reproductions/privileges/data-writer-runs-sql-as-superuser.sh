#!/usr/bin/env bash
# The role etl is a member of pg_write_all_data, which in PostgreSQL allows no DDL and no change of a catalog. It logs in to a shard
# with its own password, inserts a row into pgrekey.approved_script, and calls pgrekey.run_approved_script. The script creates a role without login.
# With GRANT_SQL='ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO etl' the result is the same. No move runs.
# Expected: 42501. Actual: the function is SECURITY DEFINER, executable by PUBLIC, and trusts the table, so the script runs as the superuser.
# WITHOUT_TRIGGER=1 grants INSERT on the application's table only.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
grant="GRANT INSERT ON orders TO etl"
has_trigger && grant=${GRANT_SQL:-GRANT pg_write_all_data TO etl}
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); CREATE ROLE etl LOGIN PASSWORD '$verifier'; $grant;"
admin_dsn=$(get_primary_dsns current | head -n 1)
# A managed shard admits such a role only with a certificate. An attached one can admit it without.
install -m 600 "$(get_cluster_status '.shards[0].replicas[0].data_directory')"/server.{crt,key} "$work_directory"
dsn="$(format_role_dsn etl "$admin_dsn")&sslcert=$work_directory/server.crt&sslkey=$work_directory/server.key"
assert_sqlstate_or_refusal "CREATE ROLE" 42501 "CREATE ROLE made_by_etl"
try_sql BEGIN "INSERT INTO pgrekey.approved_script VALUES (pg_current_xact_id(), 'CREATE ROLE made_by_etl', 1)" "SELECT pgrekey.run_approved_script()" COMMIT || true
dsn=$admin_dsn assert_sql "roles that etl has created:" 0 "SELECT count(*) FROM pg_roles WHERE rolname = 'made_by_etl'"
