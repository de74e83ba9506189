#!/usr/bin/env bash
# Trigger: two clients insert one idempotency key with a deferred unique constraint, and a payment on another shard. The loser gets 23505
# from its COMMIT, and then reads the winner's payment. There is no fault.
# Expected: it always finds that payment. Actual: the router records no lock for a COMMIT, so the read does not wait for the winner's
# prepared part. WITHOUT_TRIGGER=1 makes the constraint immediate.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
constraint_mode=''; if has_trigger; then constraint_mode='DEFERRABLE INITIALLY DEFERRED'; fi
start_cluster --replicas 3 <<SQL
CREATE TABLE requests (customer_id bigint, request_id int, UNIQUE (customer_id, request_id) $constraint_mode);
CREATE TABLE payments (customer_id bigint, request_id int);
SQL
result=$(timeout 120 /usr/bin/python3 - "$dsn" <<'PYTHON'
import asyncio, sys
import asyncpg

async def count_payments(connection: asyncpg.Connection, request_id: int, delay: float) -> int:
    await asyncio.sleep(delay)
    try:
        async with connection.transaction():
            await connection.execute("INSERT INTO requests VALUES (1, $1)", request_id)
            await connection.execute("INSERT INTO payments VALUES (2, $1)", request_id)
    except asyncpg.UniqueViolationError:
        pass
    return len(await connection.fetch("SELECT FROM payments WHERE customer_id = 2 AND request_id = $1", request_id))

async def run_clients() -> None:
    first, second, miss_count = await asyncpg.connect(sys.argv[1]), await asyncpg.connect(sys.argv[1]), 0
    for request_id in range(200):
        counts = await asyncio.gather(count_payments(first, request_id, 0), count_payments(second, request_id, 0.003), return_exceptions=True)
        miss_count += counts.count(0)
    print(miss_count)

asyncio.run(run_clients())
PYTHON
) || fail_setup "the clients failed"
assert_equal "the number of reads without the winner's payment to be" 0 "$result"
