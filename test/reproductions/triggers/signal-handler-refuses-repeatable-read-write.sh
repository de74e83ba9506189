#!/usr/bin/env bash
# Trigger: with default_transaction_isolation = 'repeatable read', a single UPDATE without the shard key changes one row. Its trigger
# has a handler for assert_failure. No move, no fault.
# Promise: sql.md "Transactions"; release 0.2.0 runs it, because it writes on one shard.
# Expected: the UPDATE succeeds. Actual: 0A000, "the statement addresses 2 shards". WITHOUT_TRIGGER=1 handles division_by_zero instead.
. "$(dirname "$0")/../lib.sh"
condition=assert_failure; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition=division_by_zero
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, tenant_id bigint, total int);
CREATE FUNCTION check_total() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN ASSERT NEW.total >= 0; RETURN NEW; EXCEPTION WHEN $condition THEN RETURN OLD; END';
CREATE TRIGGER check_total BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION check_total();
SQL
run_sql "INSERT INTO invoices VALUES (1, 1, 10), (2, 2, 10)"
assert_sql total 11 "SET default_transaction_isolation = 'repeatable read'" "UPDATE invoices SET total = total + 1 WHERE tenant_id = 1 RETURNING total"
