"""Blocks the statements of one customer on a row lock, and measures the statements of other customers on the same shard.

Usage: blocked_tenant.py BLOCKED_CLIENT_COUNT ROUTER_DSN...
Prints the slowest statement of another customer, as "SECONDS OUTCOME".
"""
import asyncio
import sys
import time

import asyncpg

LOCK_SECONDS = 16
BLOCKED_UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE customer_id = 1"


async def connect_client(dsn: str) -> asyncpg.Connection:
    return await asyncpg.connect(dsn, ssl=False)


async def hold_row_lock(connection: asyncpg.Connection, end_time: float) -> None:
    """Keeps sending statements, so the router does not count the session as stalled."""
    while time.monotonic() < end_time:
        await connection.execute(BLOCKED_UPDATE)
        await asyncio.sleep(0.5)
    await connection.execute("COMMIT")


async def run_blocked_update(connection: asyncpg.Connection) -> None:
    try:
        await connection.execute(BLOCKED_UPDATE)
    except asyncpg.PostgresError:
        pass  # The blocked customer's own statements may get 53300.


async def measure_other_customer(connection: asyncpg.Connection, sql: str, end_time: float) -> tuple[float, str]:
    slowest = (0.0, "success")
    while time.monotonic() < end_time:
        start_time, outcome = time.monotonic(), "success"
        try:
            await connection.execute(sql)
        except asyncpg.PostgresError as error:
            outcome = f"ERROR {error.sqlstate}: {error}"
        slowest = max(slowest, (time.monotonic() - start_time, f"{sql}: {outcome}"))
        await asyncio.sleep(0.1)
    return slowest


async def run_scenario(blocked_client_count: int, dsns: list[str]) -> None:
    holder = await connect_client(dsns[0])
    blocked_clients = [await connect_client(dsns[index % len(dsns)]) for index in range(blocked_client_count)]
    probes = []
    for index, dsn in enumerate(dsns):
        for sql in (f"SELECT balance FROM accounts WHERE customer_id = {100 + index}",
                    f"UPDATE accounts SET balance = balance + 1 WHERE customer_id = {200 + index}"):
            connection = await connect_client(dsn)
            await connection.execute(sql)
            probes.append((connection, sql))
    await holder.execute("BEGIN")
    await holder.execute(BLOCKED_UPDATE)
    end_time = time.monotonic() + LOCK_SECONDS
    blocked = asyncio.gather(hold_row_lock(holder, end_time), *map(run_blocked_update, blocked_clients))
    await asyncio.sleep(2)  # The routers open their connections meanwhile.
    results = await asyncio.gather(*(measure_other_customer(connection, sql, end_time) for connection, sql in probes))
    await blocked
    print("%.1f %s" % max(results))


asyncio.run(run_scenario(int(sys.argv[1]), sys.argv[2:]))
