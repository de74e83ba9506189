#!/usr/bin/env bash
# Trigger: a write of a second router waits for the lock of a migration, which adds a policy that counts the rows of a sharded table.
# Expected: a refusal, or the policy's error. Actual: the policy counts one shard's rows, and admits the row.
# WITHOUT_TRIGGER=1 sends the write after the migration, through its router.
. "$(dirname "$0")/../lib.sh"
start_cluster --routers 2 <<<"CREATE TABLE jobs (customer_id bigint); CREATE TABLE holds (customer_id bigint); INSERT INTO holds VALUES (2)"
open_client migration "$dsn"
open_client writer "$(get_cluster_status '.routers[1].dsn')"
write="INSERT INTO jobs VALUES (1)"
query_client writer "$write"
query_client migration "BEGIN; SET LOCAL pgrekey.assume_colocated = 'no_hold';
    CREATE POLICY no_hold ON jobs USING (NOT EXISTS (SELECT FROM holds)); ALTER TABLE jobs ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"
if [[ ${WITHOUT_TRIGGER:-} ]]; then
    query_client migration COMMIT
    try_sql "$write" || true
else
    send_query writer "$write"
    is_write_waiting() { run_on_layout current "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND mode = 'RowExclusiveLock'"; [[ $result == *t ]]; }
    wait_until 10 is_write_waiting || fail_setup "the write does not wait for the migration"
    query_client migration COMMIT
    read_result writer
fi
[[ $result =~ ERROR\ (0A000|42501) ]] || report_fault "a refused write" "${result:-success}"
