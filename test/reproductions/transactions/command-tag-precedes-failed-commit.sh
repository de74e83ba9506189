#!/usr/bin/env bash
# Trigger: one simple-query INSERT or COPY outside a transaction block writes on two shards, and its commit fails (here by a deferred foreign key).
# PostgreSQL commits before it sends the command tag, so a client gets a tag or an error. The router sends the tag, and commits afterwards.
# Expected: only the error 23503. Actual: "INSERT 0 2" and then the error; psycopg 3's copy() raises ValueError instead.
# WITHOUT_TRIGGER=1 keeps both rows on one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE customers (customer_id bigint PRIMARY KEY);
CREATE TABLE invoices (customer_id bigint REFERENCES customers DEFERRABLE INITIALLY DEFERRED, id bigint, PRIMARY KEY (customer_id, id));
INSERT INTO customers VALUES (1);
SQL
first_customer_id=$(if has_trigger; then echo 1; else echo 2; fi)
command_tags=$("$POSTGRES_BIN/psql" -XAt -v VERBOSITY=sqlstate "$dsn" -c "INSERT INTO invoices VALUES ($first_customer_id, 1), (2, 2)" 2>"$work_directory/errors") || true
grep -q 23503 "$work_directory/errors" || report_fault "SQLSTATE 23503" "$(cat "$work_directory/errors")"
assert_sql "row count" 0 "SELECT count(*) FROM invoices"
[[ -z $command_tags ]] || report_fault "no command tag for a write that was rolled back" "$command_tags"
