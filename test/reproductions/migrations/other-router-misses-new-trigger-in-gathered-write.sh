#!/usr/bin/env bash
# Trigger: a migration through one router adds a trigger that supplies a generated key. Another router, which is suspended meanwhile,
# then runs a gathered UPDATE for which the trigger supplies a key that another shard has. Expected: no duplicate primary key.
# WITHOUT_TRIGGER=1 updates through the migration's router.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
attempt_count=3
start_cluster --routers 2 < <(
    echo "CREATE FUNCTION copy_legacy_id() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := NEW.legacy_id; RETURN NEW; END';"
    echo "CREATE TABLE requests (customer_id bigint PRIMARY KEY, target_id bigint); INSERT INTO requests VALUES (1, 2);"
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
    query_client writer "INSERT INTO $table (customer_id, legacy_id) VALUES (2, $existing_id)"
    suspend_process "$router_pid"
    query_refusable_client migrator "CREATE TRIGGER copy_legacy_id BEFORE UPDATE ON $table FOR EACH ROW EXECUTE FUNCTION copy_legacy_id()"
    send_query writer "UPDATE $table SET legacy_id = legacy_id FROM requests WHERE requests.target_id = $table.customer_id"
    resume_processes
    read_result writer
    [[ ! $result || $result =~ ^ERROR\ (23505|40001|0A000) ]] || fail_setup "UPDATE of attempt $attempt: $result"
    assert_sql "in attempt $attempt the count of rows with id $existing_id to be" 1 "SELECT count(*) FROM $table WHERE id + 0 = $existing_id"
done
