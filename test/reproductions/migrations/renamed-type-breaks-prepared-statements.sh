#!/usr/bin/env bash
# Trigger: psycopg has prepared an INSERT with a parameter of an enum, and another session renames that enum.
# Expected: the later executions succeed, as on one server. Actual: each gets 0A000 until the client reconnects.
# WITHOUT_TRIGGER=1 adds a value instead of the renaming. ON_ONE_SERVER=1 uses plain PostgreSQL. Needs Debian's python3-psycopg.
. "$(dirname "$0")/../lib.sh"
migration="ALTER TYPE status RENAME TO payment_status"
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || migration="ALTER TYPE status ADD VALUE 'refunded'"
schema="CREATE TYPE status AS ENUM ('open', 'paid'); CREATE TABLE payments (customer_id bigint, status status)"
if [[ ${ON_ONE_SERVER:-} == 1 ]]; then start_server 0; dsn=${admin_dsns[0]}; run_sql "$schema"; else start_cluster <<<"$schema"; fi
result=$(/usr/bin/python3 - "$dsn" "$migration" <<'PYTHON'
import psycopg, sys
application, migrator = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
def count_failed_inserts():
    failure_count = 0
    for _ in range(10):  # psycopg prepares the statement after 5 executions.
        try:
            application.execute("INSERT INTO payments VALUES (%s, %s)", (1, "open"))
        except psycopg.errors.FeatureNotSupported:
            failure_count += 1
    return failure_count
assert count_failed_inserts() == 0
migrator.execute(sys.argv[2])
print(count_failed_inserts())
PYTHON
)
assert_equal "count of failed inserts" 0 "$result"
