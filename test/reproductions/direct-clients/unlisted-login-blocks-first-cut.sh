#!/usr/bin/env bash
# Trigger: role former inherits CONNECT from the application's role, and is neither listed in `roles` nor granted to pgrekey's login.
# Expected: `plan` refuses without changing a privilege, as does an attach that unlists the role during a move, and the remedies work.
# Actual: the move starts. After the copy, the first cut waits, or the role reads outdated rows.
. "$(dirname "$0")/../lib.sh"
assert_refusal() { # ARGUMENTS...
    ! try_pgrekey "$@" || report_fault "a refusal of $1 $2" success
    [[ $result == *'cannot deny the direct login of role "former"'* && $result != *reports* && $result != *granted_login* ]] ||
        report_fault "a refusal that names only role former" "$result"
}
access_sql="SELECT datacl, (SELECT count(*) FROM pg_db_role_setting) FROM pg_database WHERE datname = 'shop'"
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE ROLE former LOGIN PASSWORD 'web' IN ROLE web; CREATE ROLE granted_login LOGIN IN ROLE web ROLE mover;
    CREATE ROLE reports LOGIN IN ROLE pg_read_all_data" "$access_sql"
original_access=$result
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
attach_command=(cluster attach --key customer_id --function modulo "${attach_flags[@]}" --shard "${mover_dsns[0]}")
assert_refusal reshard plan --key tenant_id --shards 1
dsn=${admin_dsns[0]} assert_sql "the privileges and the count of settings" "$original_access" "$access_sql"
assert_pgrekey "${attach_command[@]}" --role former=WEB_PASSWORD
assert_pgrekey reshard start --wait --key tenant_id --shards 1
assert_refusal "${attach_command[@]}"
dsn=${admin_dsns[0]} run_sql "GRANT former TO mover"
assert_pgrekey "${attach_command[@]}"
assert_pgrekey reshard cutover
for name in former granted_login reports; do
    ! dsn=${admin_dsns[0]/postgres@/$name@} try_sql "SELECT 1" || report_fault "a denied login of role $name" success
done
