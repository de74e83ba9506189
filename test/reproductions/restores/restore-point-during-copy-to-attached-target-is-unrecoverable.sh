#!/usr/bin/env bash
# Trigger: managed shards move to an attached target, and a restore point is set in the phase `copying`. Then all servers are lost.
# WITHOUT_TRIGGER=1 moves to a managed shard.
# Expected: the cluster is restored and the move is aborted, as operations.md says. Actual: the point omits the target, but the restore
# of the map refuses to continue without it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/transfers.bash"
timeout_seconds=120
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, note text)"
run_sql "INSERT INTO invoices SELECT generate_series(1, 100000), repeat('x', 200)"
run_pgrekey cluster backup --directory "$repository"
APP_PASSWORD=${dsn%%@*}; export APP_PASSWORD=${APP_PASSWORD##*:}
start_server 0
dsn=${admin_dsns[0]%shop} run_sql "CREATE ROLE app LOGIN PASSWORD '$APP_PASSWORD'" "CREATE ROLE pgrekey_owner BYPASSRLS" \
    "GRANT app, pgrekey_owner TO mover" "ALTER DATABASE shop RENAME TO app" "ALTER DATABASE app OWNER TO mover" "GRANT ALL ON DATABASE app TO app"
dsn=${admin_dsns[0]/shop/app} run_sql "GRANT ALL ON SCHEMA public TO app" "GRANT app TO pgrekey_owner"
target_flags=(--target "${mover_dsns[0]/shop/app}" --role app=APP_PASSWORD --allow-asynchronous-failover)
[[ ! ${WITHOUT_TRIGGER:-} ]] || target_flags=(--shards 1)
run_pgrekey reshard start --key customer_id "${target_flags[@]}"
run_pgrekey reshard throttle --max-rate 20kB # It stands for a long copy.
wait_until 60 is_move_status '.phase == "copying"' || fail_setup "the phase is $(get_move_status .phase)"
if ! try_pgrekey cluster restore-point --directory "$repository"; then exit_with 0 "no point was set: $result"; fi
is_move_status '.phase == "copying"' || fail_setup "the copy has ended before the restore point"
run_server_program pg_ctl stop -m immediate -D "$work_directory/server0/data" >/dev/null
restore_local_cluster
wait_until 60 try_sql "SELECT count(*) FROM invoices" || true
assert_equal "the row count" 100000 "$result"
