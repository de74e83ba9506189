#!/usr/bin/env bash
# Trigger: asyncpg opens a cursor (Bind of a named portal) whose query has nextval. Another client commits a row before the first fetch.
# Expected: the 2 rows as of the Bind. Actual: 3 rows, because the snapshot is taken at the first Execute.
# WITHOUT_TRIGGER=1 omits nextval.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
scenario_file=portal_scenarios.py
start_cluster <<<"CREATE TABLE accounts (customer_id bigint, id bigint, PRIMARY KEY (customer_id, id));
    INSERT INTO accounts VALUES (1, 1), (1, 2); CREATE SEQUENCE ticket_numbers"
query="SELECT id FROM accounts WHERE customer_id = 1"
if has_trigger; then query="SELECT id, nextval('ticket_numbers') FROM accounts WHERE customer_id = 1"; fi
run_python_client count_portal_rows "$dsn" "$query"
is_sql_refusal || assert_equal "the portal's row count" 2 "$result"
