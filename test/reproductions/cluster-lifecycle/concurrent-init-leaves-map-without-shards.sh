#!/usr/bin/env bash
# Trigger: `cluster init` is run again while the first, which loads a large dump, is still in its last step.
# Expected: one command succeeds, and the cluster serves its rows. Actual: the second deletes the first one's shards, the first
# then prints "The cluster is initialized.", and the map names shards that do not exist. No further `init` is accepted.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
write_configuration
start_all_nodes
echo "CREATE TABLE invoices (customer_id bigint); INSERT INTO invoices SELECT generate_series(1, 1500000)" >"$work_directory/schema.sql"
init_command=(cluster init --shards 2 --replicas 1 --key customer_id --schema "$work_directory/schema.sql" --timeout 40s)
"$PGREKEY" "${init_command[@]}" &>"$work_directory/first_init" &
first_pid=$!
is_in_last_step() {
    ! kill -0 $first_pid 2>/dev/null || dsn=$(get_primary_dsns current 2>/dev/null | tail -n 1) is_sql_true \
        "SELECT count(*) > 0 FROM pg_stat_activity WHERE query LIKE '%DELETE FROM ONLY%' AND pid <> pg_backend_pid()"
}
wait_until 40 is_in_last_step || fail_setup "the first init: $(cat "$work_directory/first_init")"
[[ ! ${WITHOUT_TRIGGER:-} ]] || wait $first_pid
try_pgrekey "${init_command[@]}" || true
wait $first_pid || true
try_pgrekey "${init_command[@]}" || true
dsn=$(get_cluster_status '.routers[0].dsn')
timeout_seconds=5 wait_until 15 try_sql "SELECT count(*) FROM invoices" || true
assert_equal "row count after '$(cat "$work_directory/first_init")':" 1500000 "$result"
