#!/usr/bin/env bash
# Trigger: a migration replaces a domain over bigint with one of the same name over numeric. An open asyncpg connection then prepares a new INSERT.
# Expected: the amounts 1250 and 2500. Actual: the new domain has the former one's OID, so asyncpg sends a binary bigint, and the shard stores 0 for 2500.
# WITHOUT_TRIGGER=1 gives the new domain another name. ON_ONE_SERVER=1 uses plain PostgreSQL. Needs Debian's python3-asyncpg.
. "$(dirname "$0")/../lib.sh"
new_type=amount
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || new_type=decimal_amount
schema="CREATE DOMAIN amount AS bigint CHECK (VALUE >= 0);
    CREATE TABLE payments (customer_id bigint, id bigint, total amount, PRIMARY KEY (customer_id, id))"
if [[ ${ON_ONE_SERVER:-} == 1 ]]; then start_server 0; dsn=${admin_dsns[0]}; else start_cluster <<<"CREATE TABLE customers (customer_id bigint PRIMARY KEY)"; fi
run_sql "$schema"
/usr/bin/python3 - "$dsn" "$new_type" <<'PYTHON'
import asyncio, asyncpg, sys
async def insert_payments():
    application, migrator = await asyncpg.connect(sys.argv[1], statement_cache_size=0), await asyncpg.connect(sys.argv[1])
    await application.execute("INSERT INTO payments VALUES ($1, $2, $3)", 1, 1, 1250)
    await migrator.execute(f"""ALTER DOMAIN amount RENAME TO former_amount; CREATE DOMAIN {sys.argv[2]} AS numeric(14, 2) CHECK (VALUE >= 0);
        ALTER TABLE payments ALTER total TYPE {sys.argv[2]}; DROP DOMAIN former_amount""")
    await migrator.fetch("SELECT ARRAY[total] FROM payments")
    await asyncio.sleep(1.5)  # The router reads a shard's OIDs at most once per second.
    await application.execute("INSERT INTO payments (customer_id, id, total) VALUES ($1, $2, $3)", 1, 2, 2500)
asyncio.run(insert_payments())
PYTHON
assert_sql totals "1250.00 2500.00" "SELECT total FROM payments WHERE customer_id = 1 ORDER BY id"
