"""Runs workers that each fetch their own customer's rows from a portal, two at a time, and update each row in the same transaction.

Usage: update_while_fetching.py WORKER_COUNT ROUTER_DSN portal|list
With "list", a worker fetches all its rows first. Prints the number of failed workers and one error.
"""
import asyncio
import sys

import asyncpg

SELECT_SQL = "SELECT id FROM invoices WHERE customer_id = $1"


async def update_row(connection: asyncpg.Connection, customer_id: int, row: asyncpg.Record) -> None:
    await asyncio.sleep(0.3)  # The application's work on the row.
    await connection.execute("UPDATE invoices SET is_sent = true WHERE customer_id = $1 AND id = $2", customer_id, row["id"])


async def run_worker(connection: asyncpg.Connection, customer_id: int, uses_portal: bool) -> str | None:
    try:
        async with connection.transaction():
            if uses_portal:
                async for row in connection.cursor(SELECT_SQL, customer_id, prefetch=2):
                    await update_row(connection, customer_id, row)
            else:
                for row in await connection.fetch(SELECT_SQL, customer_id):
                    await update_row(connection, customer_id, row)
    except asyncpg.PostgresError as error:
        return f"ERROR {error.sqlstate}: {str(error).splitlines()[0]}"
    return None


async def run_workers(worker_count: int, dsn: str, uses_portal: bool) -> None:
    connections = [await asyncpg.connect(dsn, ssl=False) for _ in range(worker_count)]
    # Opens the router's connections, so that the workers start together.
    await asyncio.gather(*(connection.execute(f"SELECT pg_sleep(1) FROM invoices WHERE customer_id = {index + 1} AND id = 1")
                           for index, connection in enumerate(connections)))
    outcomes = await asyncio.gather(*(run_worker(connection, index + 1, uses_portal) for index, connection in enumerate(connections)))
    errors = [outcome for outcome in outcomes if outcome]
    print(f"{len(errors)} failures of {worker_count} workers", *errors[:1])


asyncio.run(run_workers(int(sys.argv[1]), sys.argv[2], sys.argv[3] == "portal"))
