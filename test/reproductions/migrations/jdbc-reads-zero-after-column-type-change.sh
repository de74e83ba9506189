#!/usr/bin/env bash
# A JDBC connection with default settings has run one PreparedStatement 10 times. A migration widens its result column from integer to bigint.
# Expected: 1234, or 0A000 "cached plan must not change result type", on which JDBC prepares again. Actual: JDBC reads 0, without an error.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, amount integer); INSERT INTO invoices VALUES (1, 1234)"
migration="ALTER TABLE invoices ALTER COLUMN amount TYPE bigint"
has_trigger || migration="ALTER TABLE invoices ADD COLUMN note text"
run_java_client PreparedRead.java "$dsn" "$migration"
is_sql_refusal || assert_equal "amount" 1234 "$result"
