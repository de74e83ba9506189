#!/usr/bin/env bash
# Trigger: each of 8 clients increments a counter on one shard and then one on another, in separate transactions and without a pause.
# Expected: a read-only snapshot never has the second increment without the first, and no writer fails. Actual: 0A000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster <<<"CREATE TABLE counters (customer_id bigint, client int, total bigint NOT NULL, PRIMARY KEY (customer_id, client))"
for client in {0..7}; do run_sql "INSERT INTO counters VALUES (1, $client, 0), (2, $client, 0)"; done
printf 'UPDATE counters SET total = total + 1 WHERE customer_id = %s AND client = :client_id;\n' 1 2 >"$work_directory/increment.sql"
"$POSTGRES_BIN/pgbench" --no-vacuum --client 8 --time 600 --file "$work_directory/increment.sql" "$dsn" &>"$work_directory/pgbench.log" &
pgbench_pid=$!
wait_until 20 is_sql_true "SELECT min(total) > 10 FROM counters" || fail_setup "no increment: $(cat "$work_directory/pgbench.log")"
for attempt in {1..10}; do
    assert_sql "the ordered counters in snapshot $attempt" 8 "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY" \
        "SELECT count(*) FROM counters a JOIN counters b USING (client) WHERE a.customer_id = 1 AND b.customer_id = 2 AND a.total - b.total IN (0, 1)" COMMIT
done
kill "$pgbench_pid"
assert_equal "the writers' errors" 0 "$(grep -c error "$work_directory/pgbench.log" || true)"
