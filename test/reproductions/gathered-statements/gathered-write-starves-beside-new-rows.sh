#!/usr/bin/env bash
# 16 clients each insert an order and update it 5 to 20 ms later, in a loop. A gathered UPDATE matches all orders, so each of its reads
# finds a new row that changes before it is locked. It holds the locks of all other rows during its 64 attempts.
# Promise: sql.md: such an UPDATE is gathered. "Can then fail with 40001" is documented, but here it makes no progress.
# Expected: it succeeds within 30 s; before the fix of gathered writes it takes about 1 s. Actual: a timeout, or 40001 in two runs.
# WITHOUT_TRIGGER=1 omits the clients' UPDATE.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
start_cluster --postgres-setting fsync=off <<<"CREATE TABLE orders (customer_id bigint, id bigserial, region integer, status text, rate integer, PRIMARY KEY (customer_id, id));
    CREATE TABLE regions (customer_id bigint, region integer, rate integer, PRIMARY KEY (customer_id, region))"
run_sql "INSERT INTO regions VALUES (1, 1, 10), (2, 2, 20)" \
    "INSERT INTO orders (customer_id, region) SELECT 1 + n % 2, 1 + n % 2 FROM generate_series(1, 10000) AS n"
script=$work_directory/orders.sql
printf '%s\n' "INSERT INTO orders (customer_id, region) VALUES (1, 2) RETURNING id \\gset" '\set delay random(5, 20)' '\sleep :delay ms' >"$script"
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || echo "UPDATE orders SET status = 'paid' WHERE customer_id = 1 AND id = :id;" >>"$script"
"$POSTGRES_BIN/pgbench" -n -c 16 -T 120 -f "$script" "$dsn" &>/dev/null &
wait_until 10 is_sql_true "SELECT count(*) > 10020 FROM orders" || fail_setup "pgbench inserts no rows"
for _ in 1 2; do
    timeout_seconds=30 try_sql "UPDATE orders SET rate = regions.rate FROM regions WHERE regions.region = orders.region" && exit_with 0 "as expected"
    [[ $result == 'ERROR 40001'* ]] || break
done
report_fault "one of two runs to succeed" "$result"
