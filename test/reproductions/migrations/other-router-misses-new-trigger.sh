#!/usr/bin/env bash
# Trigger: a migration through one router adds a trigger that supplies a generated key. After its COMMIT, a client of another router
# inserts a row for which the trigger supplies a key that another shard has. That router is suspended during the migration,
# so that it has not reread the definitions. Each attempt has its own table.
# Expected: 23505. Actual: the router does not search the other shards, and stores a duplicate primary key.
# WITHOUT_TRIGGER=1 inserts through the migration's router.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
attempt_count=12
start_cluster --routers 2 < <(
    echo "CREATE FUNCTION copy_legacy_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := NEW.legacy_id; RETURN NEW; END';"
    seq -f "CREATE TABLE invoices_%g (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, legacy_id bigint);" $attempt_count
)
writer_index=0
if has_trigger; then writer_index=1; fi
router_pid=$(get_cluster_status '.routers[1].pid')
open_client migrator "$dsn"
open_client writer "$(get_cluster_status ".routers[$writer_index].dsn")"
for attempt in $(seq $attempt_count); do
    table=invoices_$attempt
    query_client writer "INSERT INTO $table (customer_id, legacy_id) VALUES (1, 0) RETURNING id"
    existing_id=$result
    suspend_process "$router_pid"
    query_refusable_client migrator "CREATE TRIGGER copy_legacy_id BEFORE INSERT ON $table FOR EACH ROW EXECUTE FUNCTION copy_legacy_id()"
    send_query writer "INSERT INTO $table (customer_id, legacy_id) VALUES (2, $existing_id)"
    resume_processes
    read_result writer
    [[ ! $result || $result =~ ^ERROR\ (23505|40001|0A000) ]] || fail_setup "INSERT of attempt $attempt: $result"
    assert_sql "in attempt $attempt the count of rows with id $existing_id to be" 1 "SELECT count(*) FROM $table WHERE id + 0 = $existing_id"
done
