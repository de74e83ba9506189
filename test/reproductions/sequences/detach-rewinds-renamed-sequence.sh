#!/usr/bin/env bash
# Trigger: two attached shards issue odd and even values. After a cutover and an abort, the sequence is renamed on each shard,
# or with USES_ROUTER=1 through a router. The operator then runs `cluster detach`. WITHOUT_TRIGGER=1 omits the rename.
# Expected: no value is issued twice (promise 7). Actual: detach returns one shard to its position from before the cutover.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE numbers START $((index + 1)) INCREMENT 2"
done
attach_servers 0 1 <<<"CREATE TABLE jobs (id bigint DEFAULT nextval('numbers'), customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id, id))"
run_move
assert_pgrekey reshard abort
rename_sql="ALTER SEQUENCE numbers RENAME TO job_numbers"
if [[ ${WITHOUT_TRIGGER:-} ]]; then :
elif [[ ${USES_ROUTER:-} ]]; then run_refusable_sql "$rename_sql"
else for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "$rename_sql"; done; fi
insert_rows() { # TENANT_ID
    for index in 0 1; do
        dsn=${admin_dsns[index]} run_sql "SET ROLE web" "INSERT INTO jobs (customer_id, tenant_id) SELECT $index, $1 FROM generate_series(1, 100) RETURNING id"
        tr ' ' '\n' <<<"$result" >>"$work_directory/values"
    done
}
sleep 3
insert_rows 1
assert_pgrekey cluster detach --yes
insert_rows 2
assert_equal "count of repeated values" 0 "$(sort "$work_directory/values" | uniq -d | wc -l)"
