#!/usr/bin/env bash
# One client keeps updating the shard key of one row. Another reads 3 other customers, whose rows never change, with psycopg 3. No move runs.
# Promise: guarantees.md 2 and "Differences from one server".
# Expected: every read returns 3 rows. Actual: the reply has RowDescription twice. With parameters the driver fails with
# 'server sent data ("D" message) without prior row description', and without parameters it silently returns no row.
# WITHOUT_TRIGGER=1 updates a column that is not in the key.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 6 <<<"CREATE TABLE orders (id bigint, customer_id bigint, quantity int, PRIMARY KEY (customer_id, id))"
run_sql "INSERT INTO orders SELECT 1, generate_series(1, 20), 0" "INSERT INTO orders VALUES (2, 100, 0)"
column=customer_id
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || column=quantity
for interpreter in $(type -ap python3); do "$interpreter" -c 'import psycopg' 2>/dev/null && break; done
result=$(timeout 60 "$interpreter" - "$dsn" "$column" 2>&1 <<'PYTHON'
import collections, random, sys, threading, time
import psycopg

dsn, column = sys.argv[1:]
deadline = time.monotonic() + 40
failures = collections.Counter()

def update_row():
    with psycopg.connect(dsn, autocommit=True) as connection:
        while time.monotonic() < deadline and failures.total() < 3:
            connection.execute(f"UPDATE orders SET {column} = {column} + 1 WHERE id = 2")

writer = threading.Thread(target=update_row)
writer.start()
connection = psycopg.connect(dsn, autocommit=True)
while time.monotonic() < deadline and failures.total() < 3:
    customer_ids = random.sample(range(1, 21), 3)
    query = "SELECT customer_id FROM orders WHERE customer_id IN (%s, %s, %s)"
    try:
        arguments = (query, customer_ids) if random.random() < 0.5 else (query % tuple(customer_ids),)
        row_count = len(connection.execute(*arguments, prepare=False).fetchall())
        if row_count != 3:
            failures[f"{row_count} rows without an error"] += 1
    except psycopg.Error as error:
        failures[str(error).strip()] += 1
        connection = psycopg.connect(dsn, autocommit=True)
writer.join()
print("; ".join(f"{count} times {failure}" for failure, count in failures.items()) or "none")
PYTHON
) || fail_setup "the client: $(tail -n 1 <<<"$result")"
assert_equal "failed reads" none "$result"
echo "as expected"
