"""Opens long transactions on two shards while the pool of one is full, and then runs short ones in both shard orders.

Usage: long_transactions.py LONG_TRANSACTION_COUNT ROUTER_DSN FIRST_SHARD_CUSTOMER_IDS SECOND_SHARD_CUSTOMER_IDS
No two transactions share a row or a customer. Prints the number of failed short transactions, their longest duration, and one error.
"""
import asyncio
import sys
import time

import psycopg

Connection = psycopg.AsyncConnection[tuple[object, ...]]

# The default pool has 48 connections, of which 42 can have transactions.
TRANSACTION_SLOT_COUNT = 42
SHORT_CLIENT_COUNT = 120
LOAD_SECONDS = 8


async def connect_client(dsn: str) -> Connection:
    return await psycopg.AsyncConnection.connect(dsn, sslmode="disable", prepare_threshold=None)


async def insert_row(connection: Connection, customer_id: int) -> None:
    await connection.execute("INSERT INTO entries VALUES (%s)", (customer_id,))


async def continue_long_transaction(connection: Connection, customer_id: int, is_finished: asyncio.Event) -> None:
    """Sends two statements per second, so the router does not count the session as stalled."""
    while not is_finished.is_set():
        await insert_row(connection, customer_id)
        await asyncio.sleep(0.5)
    await connection.commit()


async def run_short_transactions(connection: Connection, customer_ids: tuple[int, ...], end_time: float, durations: list[float], errors: list[str]) -> None:
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        try:
            await insert_row(connection, customer_ids[0])
            await asyncio.sleep(0.02)
            await insert_row(connection, customer_ids[1])
            await connection.commit()
        except psycopg.Error as error:
            errors.append(f"ERROR {error.sqlstate}: {str(error).splitlines()[0]}")
            await connection.rollback()
        durations.append(time.monotonic() - start_time)
        customer_ids = customer_ids[::-1]


async def run_scenario(long_transaction_count: int, dsn: str, first_shard_ids: list[int], second_shard_ids: list[int]) -> None:
    short_clients = [await connect_client(dsn) for _ in range(SHORT_CLIENT_COUNT)]
    long_clients = [await connect_client(dsn) for _ in range(long_transaction_count)]

    # A brief peak on the second shard, during which the long transactions reach it.
    for connection in short_clients[:TRANSACTION_SLOT_COUNT]:
        await insert_row(connection, second_shard_ids.pop())
    is_finished, long_transactions = asyncio.Event(), []

    async def begin_long_transaction(connection: Connection) -> None:
        customer_id = first_shard_ids.pop()
        await insert_row(connection, customer_id)
        await insert_row(connection, second_shard_ids.pop())
        await continue_long_transaction(connection, customer_id, is_finished)

    for connection in long_clients:
        long_transactions.append(asyncio.create_task(begin_long_transaction(connection)))
    await asyncio.sleep(1)
    for connection in short_clients[:TRANSACTION_SLOT_COUNT]:
        await connection.commit()

    durations: list[float] = []
    errors: list[str] = []
    end_time = time.monotonic() + LOAD_SECONDS
    await asyncio.gather(*(
        run_short_transactions(connection, (first_shard_ids.pop(), second_shard_ids.pop())[::1 if index % 2 else -1], end_time, durations, errors)
        for index, connection in enumerate(short_clients)))
    is_finished.set()
    await asyncio.gather(*long_transactions)
    print(f"{len(errors)} failures in {len(durations)} transactions of up to {max(durations):.1f} s", *errors[:1])


asyncio.run(run_scenario(int(sys.argv[1]), sys.argv[2], *([int(text) for text in argument.split()] for argument in sys.argv[3:5])))
