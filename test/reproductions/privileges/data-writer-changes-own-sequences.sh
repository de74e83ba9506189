#!/usr/bin/env bash
# Trigger: a member of pg_write_all_data logs in to a shard, and calls setval on each sequence of schema pgrekey.
# Expected: 42501, as for the tables of that schema. Actual: it changes them. WITHOUT_TRIGGER=1 grants rights on the application's table only.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
grant="GRANT ALL ON orders TO etl"
if has_trigger; then grant="GRANT pg_write_all_data TO etl"; fi
start_cluster --shards 1 <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); CREATE ROLE etl LOGIN PASSWORD '$verifier'; $grant;"
dsn=$(format_role_dsn etl "$(get_primary_dsns current)")
run_sql "SELECT oid::regclass FROM pg_class WHERE relkind = 'S' AND relnamespace = 'pgrekey'::regnamespace ORDER BY relname"
changed_names=''
for name in $result; do
    if try_sql "SELECT setval('$name', 1000)"; then changed_names+=" $name"; else [[ $result == 'ERROR 42501'* ]] || fail_setup "setval of $name: $result"; fi
done
[[ -z $changed_names ]] || report_fault "SQLSTATE 42501 for each setval" "success for$changed_names"
