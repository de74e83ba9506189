#!/usr/bin/env bash
# Needs version 18.
# Trigger: a table has no primary key, and an earlier column of its unique constraint has NOT NULL ... NOT VALID and old NULLs. The move takes
# that constraint as the primary key, so all those rows of a tenant have one identity. After the cutover, a client fills one NULL.
# Expected: the plan refuses the table, or `reshard rollback` serves all three rows.
# Actual: the reverse stream deletes every row with a NULL, and the rollback serves only the updated row.
. "$(dirname "$0")/../lib.sh"
numbers=(NULL NULL NULL)
[[ ${WITHOUT_TRIGGER:-} ]] && numbers=("'old-1'" "'old-2'" "'old-3'")
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, number text, amount integer,
    UNIQUE (number, customer_id, tenant_id));
    INSERT INTO invoices VALUES (1, 1, ${numbers[0]}, 10), (1, 1, ${numbers[1]}, 20), (1, 1, ${numbers[2]}, 30);
    ALTER TABLE invoices ADD CONSTRAINT number_is_set NOT NULL number NOT VALID"
run_move --shards 1
run_sql "UPDATE invoices SET number = 'A-1' WHERE tenant_id = 1 AND amount = 10"
assert_pgrekey reshard rollback
assert_sql amounts '10 20 30' "SELECT amount FROM invoices ORDER BY amount"
