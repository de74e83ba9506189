#!/usr/bin/env bash
# Trigger: a migration through one router adds a trigger that stores now(). After its COMMIT, a client of another router updates rows
# on two shards. That router is suspended during the migration, so that it has not reread the definitions. Each attempt has its own table.
# Expected: both rows have one time, or an error. Actual: each has the time of its shard. WITHOUT_TRIGGER=1 updates through the migration's router.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
attempt_count=12
start_cluster --routers 2 < <(
    echo "CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';"
    seq -f "CREATE TABLE invoices_%g (customer_id bigint PRIMARY KEY, total int, updated_at timestamptz);" $attempt_count
)
writer_index=0
if has_trigger; then writer_index=1; fi
router_pid=$(get_cluster_status '.routers[1].pid')
open_client migrator "$dsn"
open_client writer "$(get_cluster_status ".routers[$writer_index].dsn")"
for attempt in $(seq $attempt_count); do
    table=invoices_$attempt
    query_client writer "INSERT INTO $table VALUES (1, 0, '2000-01-01'), (2, 0, '2000-01-01')"
    suspend_process "$router_pid"
    query_refusable_client migrator "CREATE TRIGGER set_time BEFORE UPDATE ON $table FOR EACH ROW EXECUTE FUNCTION set_time()"
    send_query writer "UPDATE $table SET total = 1"
    resume_processes
    read_result writer
    [[ ! $result || $result =~ ^ERROR\ (40001|0A000) ]] || fail_setup "UPDATE of attempt $attempt: $result"
    assert_sql "in attempt $attempt the count of times to be" 1 "SELECT count(DISTINCT updated_at) FROM $table"
done
