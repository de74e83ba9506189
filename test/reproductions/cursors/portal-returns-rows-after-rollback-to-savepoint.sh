#!/usr/bin/env bash
# After a savepoint, asyncpg inserts rows on two shards, opens a cursor over them, and fetches one. It rolls back to the savepoint, and fetches again.
# Promise: sql.md "Sessions"; guarantees.md "Differences from one server". Expected: 34000, as the portal is closed. Actual: the rolled-back rows.
# WITHOUT_TRIGGER=1 restricts the cursor to one shard.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<<"CREATE TABLE orders (customer_id bigint, quantity int)"
condition=true
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || condition="customer_id = 1"
for interpreter in $(type -ap python3); do "$interpreter" -c 'import asyncpg' 2>/dev/null && break; done
result=$(timeout 60 "$interpreter" - "$dsn" "$condition" 2>&1 <<'PYTHON'
import asyncio, sys
import asyncpg

async def fetch_after_rollback(dsn, condition):
    connection = await asyncpg.connect(dsn)
    await connection.transaction().start()
    await connection.execute("SAVEPOINT attempt; INSERT INTO orders VALUES (1, 1), (1, 2), (2, 3), (2, 4)")
    cursor = await connection.cursor(f"SELECT quantity FROM orders WHERE {condition}")
    await cursor.fetch(1)
    await connection.execute("ROLLBACK TO attempt")
    try:
        print(len(await cursor.fetch(10)), "rolled-back rows")
    except asyncpg.PostgresError as error:
        print(error.sqlstate)

asyncio.run(fetch_after_rollback(*sys.argv[1:]))
PYTHON
) || fail_setup "the client: $(tail -n 1 <<<"$result")"
assert_equal "SQLSTATE" 34000 "$result"
echo "as expected"
