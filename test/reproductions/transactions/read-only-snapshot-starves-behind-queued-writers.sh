#!/usr/bin/env bash
# 400 clients run short transactions on four shards, so that they queue for the router's connections. A report needs one snapshot of all shards.
# Its holds of new writers wait in those queues, so they begin at different times, and the attempts to take the snapshot queue too.
# Expected: the row count, as pg_dump needs it. Actual: 40001 after 10 s. It needs pgbench and two cores.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 4 <<'SQL'
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total int);
INSERT INTO invoices SELECT generate_series(1, 20000), 0;
SQL
cat >"$work_directory/update.sql" <<'SQL'
\set customer_id random(1, 20000)
\set delay_ms random(1, 100)
BEGIN;
UPDATE invoices SET total = total + 1 WHERE customer_id = :customer_id;
\sleep :delay_ms ms
COMMIT;
SQL
client_count=400
[[ -z ${WITHOUT_TRIGGER:-} ]] || client_count=40
"$POSTGRES_BIN/pgbench" -n -M prepared -c $client_count -j 2 -T 90 -f "$work_directory/update.sql" "$dsn" &>"$work_directory/pgbench.log" &
wait_until 40 is_sql_true "SELECT sum(total) > 500 FROM invoices" || fail_setup "pgbench: $(tail -n 2 "$work_directory/pgbench.log")"
for _ in 1 2 3; do
    assert_sql "row count" 20000 "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY, DEFERRABLE" "SELECT count(*) FROM invoices" COMMIT
done
