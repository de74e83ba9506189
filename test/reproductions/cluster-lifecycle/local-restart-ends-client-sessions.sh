#!/usr/bin/env bash
# docs/reference.md says that `cluster restart` restarts "the PostgreSQL instances one replica at a time, without a client error".
# Trigger: `cluster restart` on a local cluster with one router, while a client without a pool is connected. WITHOUT_TRIGGER=1 passes --host.
# Expected: the session continues, or the command's summary says that routers restart. Actual: the router restarts, and the session ends with 57P01.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
if "$PGREKEY" cluster --help | grep -E '^ +restart .*router' >/dev/null; then exit_with 0 "the summary names the routers"; fi
"${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" &>"$work_directory/client.log" < <(
    for ((index = 0; index < 900; index++)); do
        [[ ! -e $work_directory/stop ]] || break
        echo "INSERT INTO invoices VALUES ($index);"; sleep 0.1
    done) &
client_pid=$!
wait_until 10 is_sql_true "SELECT count(*) > 0 FROM invoices" || fail_setup "the client does not write"
timeout_seconds=80 assert_pgrekey cluster restart ${WITHOUT_TRIGGER:+--host host0}
touch "$work_directory/stop"
wait "$client_pid" || report_fault "no client error" "$(head -n 1 "$work_directory/client.log")"
