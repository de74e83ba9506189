#!/usr/bin/env bash
# asyncpg opens a cursor for SELECT ... FOR UPDATE. Its transaction deletes rows 1 and 2 of 4 before the first fetch.
# Promise: sql.md "PostgreSQL's own answer". Expected: 3 4. Actual: 1 3 4.
# WITHOUT_TRIGGER=1 deletes the rows before it opens the cursor. Needs Debian's python3-asyncpg.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE jobs (customer_id bigint, number integer, PRIMARY KEY (customer_id, number))"
run_sql "INSERT INTO jobs VALUES (1, 1), (1, 2), (1, 3), (1, 4)"
result=$(/usr/bin/python3 - "$dsn" "${WITHOUT_TRIGGER:-}" <<'PYTHON'
import asyncio, asyncpg, sys
async def fetch_jobs():
    connection = await asyncpg.connect(sys.argv[1])
    delete_sql = "DELETE FROM jobs WHERE customer_id = 1 AND number <= 2"
    async with connection.transaction():
        if sys.argv[2] == "1":
            await connection.execute(delete_sql)
        cursor = await connection.cursor("SELECT number FROM jobs WHERE customer_id = 1 ORDER BY number FOR UPDATE")
        await connection.execute(delete_sql)
        print(*(row[0] for row in await cursor.fetch(10)))
asyncio.run(fetch_jobs())
PYTHON
)
assert_equal "jobs" "3 4" "$result"
echo "as expected"
