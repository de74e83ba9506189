#!/usr/bin/env bash
# Trigger: a migration replaces a composite type under its name, with another order of fields. An open asyncpg connection then inserts a value.
# Expected: net 100 and tax 20. Actual: the new type has the former one's OID, so asyncpg sends the fields in their former order.
# WITHOUT_TRIGGER=1 opens a new connection after the migration.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "CREATE TYPE price AS (net integer, tax integer); ALTER TABLE invoices ADD price price"
/usr/bin/python3 - "$dsn" "${WITHOUT_TRIGGER:-}" <<'PYTHON'
import asyncio, asyncpg, sys
async def insert_invoices():
    application = await asyncpg.connect(sys.argv[1], statement_cache_size=0)
    await application.execute("INSERT INTO invoices VALUES ($1, $2)", 1, {"net": 100, "tax": 20})
    migrator = await asyncpg.connect(sys.argv[1])
    await migrator.execute("""ALTER TABLE invoices DROP price; DROP TYPE price;
        CREATE TYPE price AS (tax integer, net integer); ALTER TABLE invoices ADD price price""")
    if sys.argv[2]:
        application = await asyncpg.connect(sys.argv[1])
    await application.execute("INSERT INTO invoices (customer_id, price) VALUES ($1, $2)", 2, {"net": 100, "tax": 20})
asyncio.run(insert_invoices())
PYTHON
assert_sql "net|tax" "100|20" "SELECT (price).net, (price).tax FROM invoices WHERE customer_id = 2"
