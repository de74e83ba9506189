#!/usr/bin/env bash
# Trigger: a login that writes a table has, or can become, a role with pg_read_all_data and BYPASSRLS, which reads the markers' secret.
# Expected: `plan` refuses it, as does a cut if it gets those rights later. A backup role that cannot write is accepted.
# Actual: the move runs, and the role can hide a write from the stream.
. "$(dirname "$0")/../lib.sh"
assert_refusal() { # ARGUMENTS...
    ! try_pgrekey "$@" || report_fault "a refusal of $1 $2" success
    [[ $result == *'role etl can write tables'*'ALTER ROLE backup NOBYPASSRLS'* && $result != *'role backup can'* ]] ||
        report_fault "a refusal that names only role etl" "$result"
}
run_on_all_shards() { run_on_layout current "$1"; run_on_layout target "$1"; } # SQL
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    CREATE ROLE backup LOGIN BYPASSRLS IN ROLE pg_read_all_data; CREATE ROLE etl LOGIN NOINHERIT IN ROLE backup; GRANT INSERT ON invoices TO etl"
run_sql "INSERT INTO invoices SELECT 1, generate_series(1, 20)"
assert_refusal reshard plan --key tenant_id --shards 1
run_on_layout current "ALTER ROLE backup NOBYPASSRLS"
assert_pgrekey reshard start --wait --key tenant_id --shards 1
assert_pgrekey reshard cutover --percent 50
run_on_all_shards "ALTER ROLE backup BYPASSRLS"
assert_refusal reshard cutover
assert_refusal reshard rollback
run_on_all_shards "ALTER ROLE etl NOLOGIN"
assert_pgrekey reshard cutover
assert_sql "the row count" 20 "SELECT count(*) FROM invoices"
