#!/usr/bin/env bash
# Trigger: `cluster attach` is repeated while the first command still scans the keys, and the repetition finishes first.
# Expected: the slower command changes nothing, and the router serves the rows. WITHOUT_TRIGGER=1 runs the commands one after another.
# Actual: it stores its own random cluster ID on the shards, so every connection, also that of `cluster detach`, is refused for good.
# shellcheck disable=SC2154 # lib.sh assigns the variables.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "CREATE TABLE invoices (customer_id bigint PRIMARY KEY, tenant_id bigint);
    INSERT INTO invoices SELECT n, n FROM generate_series(1, 100) AS n"
host_count=1 write_configuration
start_nodes controller0 controller1 controller2 host0 router0
attach_arguments=(cluster attach --key customer_id --function modulo --replicas 1 "${attach_flags[@]}" --shard "${mover_dsns[0]}")

open_client gate "${admin_dsns[0]}"
query_client gate "BEGIN; LOCK invoices"
"$PGREKEY" "${attach_arguments[@]}" &>"$work_directory/first_attach.log" </dev/null &
first_pid=$!
dsn=${admin_dsns[0]} wait_until 20 is_sql_true "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted" || fail_setup "the first command does not read the table"
[[ ${WITHOUT_TRIGGER:-} ]] || suspend_process $first_pid
query_client gate COMMIT
[[ ! ${WITHOUT_TRIGGER:-} ]] || wait $first_pid
try_pgrekey "${attach_arguments[@]}" || true # It may refuse to run beside the first.
resume_processes
wait $first_pid || true
assert_pgrekey "${attach_arguments[@]}" # The first command can have timed out while it was suspended.

dsn=${admin_dsns[0]} run_sql "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'web'"
is_router_ready() { dsn=$(get_cluster_status '.routers[0].dsn // empty') && [[ $dsn ]] && try_sql "SELECT 1"; }
wait_until 30 is_router_ready || report_fault "a router that accepts sessions" "$result"
assert_sql "the row count" 100 "SELECT count(*) FROM invoices"
