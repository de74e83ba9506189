#!/usr/bin/env bash
# Trigger: pg_dump --encoding LATIN1 exports a text that is not ASCII.
# Expected: a dump that restores, or a refusal as for any other client with that encoding. Actual: pg_dump succeeds, but its file
# declares UTF8 and has LATIN1 bytes, so the rows do not restore.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_server 0
start_cluster <<'SQL'
CREATE TABLE customers (customer_id bigint PRIMARY KEY, name text);
SQL
run_sql "INSERT INTO customers VALUES (1, 'Ren' || chr(233) || 'e'), (2, 'Ann')"
encoding=UTF8
if has_trigger; then encoding=LATIN1; fi
if ! result=$("$POSTGRES_BIN/pg_dump" --no-owner --no-acl --encoding "$encoding" --file "$work_directory/dump.sql" "$dsn" 2>&1); then
    [[ $result == *encoding* ]] || fail_setup "pg_dump: $result"
    exit_with 0 "pg_dump failed: $result"
fi
dsn=${admin_dsns[0]}
assert_program_success psql -v ON_ERROR_STOP=1 --file "$work_directory/dump.sql" "$dsn"
assert_sql "the fourth character" 233 "SELECT ascii(substr(name, 4, 1)) FROM customers WHERE customer_id = 1"
