#!/usr/bin/env bash
# An audit trigger for each statement draws one change ID into a variable, and stores it with every row of its transition table.
# Promise: sql.md "Writes" (a statement trigger is exact, or the statement is refused). Expected: one ID, or a refusal. Actual: one ID for each shard.
# WITHOUT_TRIGGER=1 inserts two rows of one customer.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119 # The cluster needs no flag.
start_cluster <<'SQL'
CREATE TABLE entries (customer_id bigint, amount int);
CREATE TABLE audit_rows (customer_id bigint, change_id uuid);
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE statement_id uuid := gen_random_uuid();
BEGIN
    INSERT INTO audit_rows (customer_id, change_id) SELECT customer_id, statement_id FROM new_rows;
    RETURN NULL;
END $$;
CREATE TRIGGER record_change AFTER INSERT ON entries REFERENCING NEW TABLE AS new_rows EXECUTE FUNCTION record_change();
SQL
second_customer_id=2
[[ ${WITHOUT_TRIGGER:-} != 1 ]] || second_customer_id=1
run_refusable_sql "INSERT INTO entries VALUES (1, 10), ($second_customer_id, -10)"
assert_sql "distinct change IDs" 1 "SELECT count(DISTINCT change_id) FROM audit_rows"
echo "as expected"
