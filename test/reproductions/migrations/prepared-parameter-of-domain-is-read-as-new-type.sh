#!/usr/bin/env bash
# Trigger: asyncpg has cached an INSERT whose parameter has a domain over bigint. A migration changes that column to numeric, and the INSERT runs again.
# Expected: the amounts 1250 and 2500, or an error. Actual: the shard reads the binary bigint as a numeric, and stores 0 for the acknowledged 2500.
# WITHOUT_TRIGGER=1 declares the column as bigint without the domain. ON_ONE_SERVER=1 uses plain PostgreSQL. Needs Debian's python3-asyncpg.
. "$(dirname "$0")/../lib.sh"
amount_type=cents
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || amount_type=bigint
schema="CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
    CREATE TABLE payments (customer_id bigint, id bigint, amount $amount_type, PRIMARY KEY (customer_id, id))"
if [[ ${ON_ONE_SERVER:-} == 1 ]]; then start_server 0; dsn=${admin_dsns[0]}; run_sql "$schema"; else start_cluster <<<"$schema"; fi
result=$(/usr/bin/python3 - "$dsn" <<'PYTHON'
import asyncio, asyncpg, sys
async def insert_payments():
    application, migrator = await asyncpg.connect(sys.argv[1]), await asyncpg.connect(sys.argv[1])
    await application.execute("INSERT INTO payments VALUES ($1, $2, $3)", 1, 1, 1250)
    await migrator.execute("ALTER TABLE payments ALTER amount TYPE numeric(14, 2)")
    try:
        await application.execute("INSERT INTO payments VALUES ($1, $2, $3)", 1, 2, 2500)
    except asyncpg.FeatureNotSupportedError as error:
        print("ERROR 0A000", error)
asyncio.run(insert_payments())
PYTHON
)
is_sql_refusal && accept_refusal
assert_sql amounts "1250.00 2500.00" "SELECT amount FROM payments WHERE customer_id = 1 ORDER BY id"
