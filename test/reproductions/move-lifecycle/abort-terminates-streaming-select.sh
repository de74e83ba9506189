#!/usr/bin/env bash
# Trigger: a client reads a large SELECT through a router, one row each 5 ms, while `reshard abort` needs a lock on its table.
# Promise: only a transaction whose client has been silent for 10 s is terminated.
# Expected: all 20,000 rows, and the abort waits. Actual: the agent terminates the backend once the statement has run for 10 s.
# WITHOUT_TRIGGER=1 omits the abort.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
scenario_file=portal_scenarios.py
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    INSERT INTO invoices SELECT n, n FROM generate_series(1, 20000) n"
start_move --shards=1 --no-default-lookups
shard_dsn=$(get_primary_dsns current)
(
    run_python_client stream_rows "$dsn" "SELECT customer_id, repeat('x', 10000) FROM invoices" "$work_directory"/{started,finish}
    echo "$result"
) >"$work_directory/outcome" &
reader_pid=$!
wait_until 30 test -e "$work_directory/started" || fail_setup "the SELECT returned no row within 30 s: $(<"$work_directory/outcome")"
if has_trigger; then try_pgrekey reshard abort & fi
dsn=$shard_dsn wait_until 40 is_sql_true "SELECT count(*) = 0 FROM pg_stat_activity
    WHERE query LIKE '%repeat(%' AND pid <> pg_backend_pid() AND state = 'active' AND query_start > now() - interval '20 s'" ||
    fail_setup "the SELECT neither ended nor ran for 20 s: $result"
touch "$work_directory/finish"
wait "$reader_pid" || fail_setup "$(<"$work_directory/outcome")"
assert_equal "the SELECT to return" "20000 rows" "$(<"$work_directory/outcome")"
