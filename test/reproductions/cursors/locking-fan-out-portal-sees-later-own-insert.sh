#!/usr/bin/env bash
# asyncpg opens a cursor for SELECT ... FOR UPDATE on both shards. Its transaction inserts a row before the first fetch.
# Expected: the rows as of the Bind. Actual: also the new row, because after a write the portal runs at its first Execute.
# WITHOUT_TRIGGER=1 omits the INSERT. Needs Debian's python3-asyncpg.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE jobs (customer_id bigint, number integer, PRIMARY KEY (customer_id, number))"
run_sql "INSERT INTO jobs VALUES (1, 1), (1, 2), (1, 3), (1, 4)"
result=$(/usr/bin/python3 - "$dsn" "${WITHOUT_TRIGGER:-}" <<'PYTHON'
import asyncio, asyncpg, sys
async def fetch_jobs():
    connection = await asyncpg.connect(sys.argv[1])
    async with connection.transaction():
        cursor = await connection.cursor("SELECT number FROM jobs ORDER BY number FOR UPDATE")
        if sys.argv[2] != "1":
            await connection.execute("INSERT INTO jobs VALUES (1, 5)")
        print(*(row[0] for row in await cursor.fetch(10)))
asyncio.run(fetch_jobs())
PYTHON
)
assert_equal "jobs" "1 2 3 4" "$result"
echo "as expected"
