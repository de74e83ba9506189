#!/usr/bin/env bash
# Needs version 18.
# Trigger: a table has no primary key, and the last column of its unique constraint has NOT NULL ... NOT VALID and old NULLs. The move takes
# that constraint as the primary key, and its lookup never matches a NULL. During the move, a client fills one NULL and deletes another row.
# Expected: the plan refuses the table, or the rows are the same before and after `cutover` and `retire`.
# Actual: both verifications pass. The deleted row exists again, and the updated row exists in both versions.
. "$(dirname "$0")/../lib.sh"
first_number=NULL second_number=NULL
[[ ${WITHOUT_TRIGGER:-} ]] && first_number="'old-1'" second_number="'old-2'"
start_server 0
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint NOT NULL, tenant_id bigint NOT NULL, number text, amount integer,
    UNIQUE (customer_id, tenant_id, number));
    INSERT INTO invoices VALUES (1, 1, $first_number, 10), (1, 2, $second_number, 20), (1, 3, 'A-3', 30);
    ALTER TABLE invoices ADD CONSTRAINT number_is_set NOT NULL number NOT VALID"
start_move --shards 1
run_sql "UPDATE invoices SET number = 'A-1' WHERE customer_id = 1 AND tenant_id = 1" "DELETE FROM invoices WHERE customer_id = 1 AND tenant_id = 2"
assert_pgrekey reshard cutover
assert_pgrekey reshard retire --yes
assert_sql rows 'A-1|10 A-3|30' "SELECT number, amount FROM invoices ORDER BY amount, number"
