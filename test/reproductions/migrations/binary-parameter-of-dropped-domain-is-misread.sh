#!/usr/bin/env bash
# Trigger: a prepared INSERT has a binary parameter of a domain over bigint. A migration makes the column a numeric, and drops the domain.
# Expected: an error, as on one server. Actual: the bigint is read as a numeric, and 0 is stored. Needs Debian's python3-psycopg.
. "$(dirname "$0")/../lib.sh"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint)"
run_sql "CREATE DOMAIN amount AS bigint" "CREATE TABLE payments (customer_id bigint, amount amount)"
/usr/bin/python3 - "$dsn" <<'PYTHON'
import psycopg, sys
application, migrator = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
def insert_amount(amount):
    application.pgconn.exec_prepared(b"insert", [b"1", amount.to_bytes(8, "big")], [0, 1])
application.pgconn.prepare(b"insert", b"INSERT INTO payments VALUES ($1, $2)")
insert_amount(1250)
migrator.execute("ALTER TABLE payments ALTER amount TYPE numeric; DROP DOMAIN amount")
insert_amount(2500)
PYTHON
assert_sql "the amounts" 1250 "SELECT amount FROM payments"
