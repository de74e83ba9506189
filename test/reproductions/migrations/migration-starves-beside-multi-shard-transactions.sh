#!/usr/bin/env bash
# Trigger: eight clients run short transactions that update one invoice by its id and read another, on four shards.
# Three migrations each add a column to that table. No transaction stays open.
# Expected: they succeed, as on one server. Actual: the DDL gets the table's lock on some shards only, and the transactions that hold it on
# the others wait for the DDL. Each attempt times out, and the migration fails with 55P03.
# WITHOUT_TRIGGER=1 adds one customer_id to both statements, so that each transaction stays on one shard.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 4 <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, total integer NOT NULL DEFAULT 0)"
run_sql "INSERT INTO invoices (id, customer_id) SELECT id, id FROM generate_series(1, 1000) AS id"
key_condition=""
[[ ! ${WITHOUT_TRIGGER:-} ]] || key_condition="AND customer_id = :id"
printf '%s\n' '\set id random(1, 1000)' 'BEGIN;' "UPDATE invoices SET total = total + 1 WHERE id = :id $key_condition;" \
    "SELECT total FROM invoices WHERE id = :id + 1 $key_condition;" 'COMMIT;' >"$work_directory/transaction.sql"
"$POSTGRES_BIN/pgbench" -n -c 8 -T 60 --max-tries 10 -f "$work_directory/transaction.sql" "$dsn" &>"$work_directory/pgbench.log" &
wait_until 20 is_sql_true "SELECT sum(total) > 100 FROM invoices" || fail_setup "pgbench: $(tail -n 1 "$work_directory/pgbench.log")"
for column_index in 1 2 3; do
    assert_sql "the column count after migration $column_index" 1 "ALTER TABLE invoices ADD COLUMN note$column_index text" "SELECT 1"
done
