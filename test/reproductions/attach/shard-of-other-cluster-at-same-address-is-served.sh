#!/usr/bin/env bash
# Trigger: two pgrekey clusters have attached servers with one database name, schema and role credentials. The servers restart and get each
# other's address. Both shards have the name shard1_000. The other cluster's pgrekey processes are stopped.
# Expected: an error, or this cluster's total. Actual: the router returns the other cluster's row, and stores an acknowledged write there.
# WITHOUT_TRIGGER=1 restarts both at their own addresses.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
restart_servers() {
    stop_server 0 fast; stop_server 1 fast
    [[ ${WITHOUT_TRIGGER:-} ]] || admin_dsns=("${admin_dsns[1]}" "${admin_dsns[0]}")
    start_stopped_server 0; start_stopped_server 1
    sleep 5
}
schema="CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total int)"
start_server 0; start_server 1
PGREKEY_DATA_DIR=$work_directory/other
attach_servers 1 <<<"$schema"; run_sql "INSERT INTO invoices VALUES (1, 777)"; run_pgrekey cluster down
PGREKEY_DATA_DIR=$work_directory/cluster
attach_servers 0 <<<"$schema"; run_sql "INSERT INTO invoices VALUES (1, 200)"
restart_servers
timeout_seconds=15 try_sql "SELECT total FROM invoices WHERE customer_id = 1" || exit_with 0 "the router answers with an error"
assert_equal total 200 "$result"
