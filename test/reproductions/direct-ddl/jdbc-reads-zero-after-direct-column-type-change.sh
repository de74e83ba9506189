#!/usr/bin/env bash
# Trigger: a JDBC connection has run one PreparedStatement 10 times. The owner widens its result column from integer to bigint directly on
# every attached shard. The router prepares the statement anew, so no shard reports the changed result type, and checkDescription runs only
# for another SchemaVersion. WITHOUT_TRIGGER=1 adds a column instead.
# Expected: 1234, or 0A000 "cached plan must not change result type", on which JDBC prepares again. Actual: JDBC reads 0, without an error.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_server 0
start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, amount integer)"
run_sql "INSERT INTO invoices VALUES (1, 1234)"
ddl="ALTER TABLE invoices ALTER COLUMN amount TYPE bigint"
has_trigger || ddl="ALTER TABLE invoices ADD COLUMN note text"
run_java_client PreparedRead.java "$dsn" "$ddl" "${admin_dsns[@]/postgres@/web:web@}"
is_sql_refusal || assert_equal "amount" 1234 "$result"
