#!/usr/bin/env bash
# Trigger: asyncpg binds a cursor for SELECT amount ... FOR UPDATE on two shards. Its transaction deletes one row
# before the first fetch, and another client inserts a row with the same amount.
# Expected: the portal has the rows of its Bind without the deleted one, or the fetch is refused. Actual: it also returns the later row.
# WITHOUT_TRIGGER=1 omits the insert. Needs Debian's python3-asyncpg.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE payments (customer_id bigint, id bigint, amount integer, PRIMARY KEY (customer_id, id))"
run_sql "INSERT INTO payments VALUES (1, 1, 10), (2, 2, 20), (1, 3, 30)"
result=$(/usr/bin/python3 - "$dsn" "${WITHOUT_TRIGGER:-}" <<'PYTHON'
import asyncio, asyncpg, sys
async def fetch_amounts():
    reader, writer = await asyncpg.connect(sys.argv[1]), await asyncpg.connect(sys.argv[1])
    try:
        async with reader.transaction():
            cursor = await reader.cursor("SELECT amount FROM payments ORDER BY amount FOR UPDATE")
            await reader.execute("DELETE FROM payments WHERE customer_id = 2 AND id = 2")
            if not sys.argv[2]:
                await writer.execute("INSERT INTO payments VALUES (2, 4, 20)")
            print(*(row[0] for row in await cursor.fetch(10)))
    except asyncpg.FeatureNotSupportedError as error:
        print("ERROR 0A000", error)
asyncio.run(fetch_amounts())
PYTHON
)
is_sql_refusal || assert_equal amounts "10 30" "$result"
