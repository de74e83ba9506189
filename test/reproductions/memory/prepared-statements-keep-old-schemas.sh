#!/usr/bin/env bash
# Trigger: a schema has 400 tables, and the router has --memory-budget 64MiB. A pooled connection prepares one short statement before
# each of 30 migrations, and does not execute it again, as the statement cache of a driver does with a rare query.
# Expected: the router's RSS grows by less than twice its budget.
# Actual: it grows by about 7 MiB with each migration, because each statement keeps the whole schema of its time, and its plan cache.
. "$(dirname "$0")/../lib.sh"

export PGREKEY_MEMORY_BUDGET=64MiB
columns=$(seq -f ', column_%g int' 30 | tr -d '\n')
start_cluster --shards 1 < <(seq -f "CREATE TABLE table_%g (customer_id bigint PRIMARY KEY $columns);" 400)
result=$(/usr/bin/python3 - "$dsn" "$(get_cluster_status '.routers[0].pid')" 2>&1 <<'PYTHON'
import os
import sys

import psycopg


def read_rss_mebibytes() -> int:
    with open(f"/proc/{sys.argv[2]}/status") as status:
        return next(int(line.split()[1]) // 1024 for line in status if line.startswith("VmRSS"))


connection = psycopg.connect(sys.argv[1], autocommit=True, sslmode="disable")
for index in range(31):
    name = b"" if os.environ.get("WITHOUT_TRIGGER") else b"statement_%d" % index
    reply = connection.pgconn.prepare(name, b"SELECT column_1 FROM table_%d WHERE customer_id = $1" % (index + 1))
    assert reply.status == psycopg.pq.ExecStatus.COMMAND_OK, reply.error_message
    connection.execute(f"ALTER TABLE table_400 ADD COLUMN added_{index} int")
    if index == 0:
        first_mebibytes = read_rss_mebibytes()
print(read_rss_mebibytes() - first_mebibytes)
PYTHON
) || fail_setup "the client: $(tail -n 2 <<<"$result")"
echo "RSS growth: $result MiB" >&2
((result < 128)) || report_fault "an RSS growth under 128 MiB" "$result MiB"
