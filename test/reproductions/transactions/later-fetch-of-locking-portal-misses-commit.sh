#!/usr/bin/env bash
# Trigger: a batch job fetches a FOR UPDATE portal one row at a time, as asyncpg's cursors and JDBC's setFetchSize do. For each row it reads
# a counter on another shard and stores it plus 1. Other clients lock the second row and do the same. There is no fault.
# Expected: the second counter equals the number of commits. The router recorded no lock for a later fetch, so the job read
# the counter while the previous holder's part was still prepared, and overwrote it. WITHOUT_TRIGGER=1 fetches all rows at once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --replicas 3 <<SQL
CREATE TABLE items (customer_id bigint, id int, amount int NOT NULL DEFAULT 0, PRIMARY KEY (customer_id, id));
INSERT INTO items VALUES (1, 1), (1, 2), (2, 1), (2, 2);
SQL
fetch_size=100; if has_trigger; then fetch_size=1; fi
commit_count=$(timeout 120 /usr/bin/python3 - "$dsn" "$fetch_size" <<'PYTHON'
import asyncio, sys, time
import asyncpg

async def run_client(first_id: int) -> int:
    connection, commit_count, deadline = await asyncpg.connect(sys.argv[1]), 0, time.monotonic() + 8
    while time.monotonic() < deadline:
        async with connection.transaction():
            lock_sql = "SELECT id FROM items WHERE customer_id = 1 AND id >= $1 ORDER BY id FOR UPDATE"
            async for (item_id,) in connection.cursor(lock_sql, first_id, prefetch=int(sys.argv[2])):
                amount = await connection.fetchval("SELECT amount FROM items WHERE customer_id = 2 AND id = $1", item_id)
                await connection.execute("UPDATE items SET amount = $2 WHERE customer_id = 2 AND id = $1", item_id, amount + 1)
        commit_count += 1
    return commit_count

async def run_clients() -> None:
    print(sum(await asyncio.gather(run_client(1), run_client(2))))

asyncio.run(run_clients())
PYTHON
) || fail_setup "the clients failed"
assert_sql "the counter" "$commit_count" "SELECT amount FROM items WHERE customer_id = 2 AND id = 2"
