#!/usr/bin/env bash
# Trigger: after a cutover, asyncpg iterates over SELECT ... FOR UPDATE by the old key. After the first row, its transaction deletes row 75 and pays row 100.
# Expected: PostgreSQL skips both rows, or the fetch is refused. Actual: the router returns the deleted row, and the paid one as unpaid.
# WITHOUT_TRIGGER=1 omits the move. Needs Debian's python3-asyncpg.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, number integer, is_paid boolean, PRIMARY KEY (customer_id, tenant_id, number))"
run_sql "INSERT INTO invoices SELECT 1, number, number, false FROM generate_series(1, 200) AS number"
[[ ${WITHOUT_TRIGGER:-} == 1 ]] || run_move
result=$(/usr/bin/python3 - "$dsn" <<'PYTHON'
import asyncio, asyncpg, sys
async def fetch_numbers():
    connection = await asyncpg.connect(sys.argv[1])
    try:
        async with connection.transaction():
            cursor = await connection.cursor("SELECT number FROM invoices WHERE customer_id = 1 AND NOT is_paid AND number % 25 = 0 ORDER BY number FOR UPDATE")
            rows = await cursor.fetch(1)
            await connection.execute("DELETE FROM invoices WHERE customer_id = 1 AND number = 75")
            await connection.execute("UPDATE invoices SET is_paid = true WHERE customer_id = 1 AND number = 100")
            print(*(row[0] for row in rows + await cursor.fetch(10)))
    except asyncpg.FeatureNotSupportedError as error:
        print("ERROR 0A000", error)
asyncio.run(fetch_numbers())
PYTHON
)
is_sql_refusal || assert_equal "unpaid invoices" "25 50 125 150 175 200" "$result"
