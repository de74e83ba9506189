#!/usr/bin/env bash
# A client reads the newest row of a reference table, to which another client keeps adding rows, and then inserts a row that refers to it.
# Expected: every INSERT succeeds. Actual: 23503 on a shard whose part of the reference write is still prepared.
# WITHOUT_TRIGGER=1 also reads the table in the INSERT itself, which then waits for the commit.
. "$(dirname "$0")/../lib.sh"
start_cluster --reference-table rates <<'SQL'
CREATE TABLE rates (id bigint PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint NOT NULL, rate_id bigint REFERENCES rates);
SQL
run_sql "INSERT INTO rates VALUES (0)"
rate_id=:id
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || rate_id="(SELECT id FROM rates WHERE id = :id)"
"$POSTGRES_BIN/pgbench" -n -T 10 -f - "$dsn" <<<'INSERT INTO rates SELECT max(id) + 1 FROM rates' >/dev/null &
writer_pid=$!
result=$("$POSTGRES_BIN/pgbench" -n -T 10 -c 4 -f - "$dsn" 2>&1 <<SQL
\\set customer random(1, 1000)
SELECT max(id) AS id FROM rates \\gset
INSERT INTO invoices VALUES (:customer, $rate_id);
SQL
) || { [[ $result == *'violates foreign key'* ]] && report_fault "no violation" "$result"; fail_setup "pgbench: $result"; }
wait "$writer_pid" || fail_setup "pgbench"
