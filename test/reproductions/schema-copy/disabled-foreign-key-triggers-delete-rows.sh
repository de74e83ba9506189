#!/usr/bin/env bash
# Trigger: ALTER TABLE ... DISABLE TRIGGER ALL is in effect on a referenced table of the old shard, so its ON DELETE CASCADE does not run.
# pg_dump omits that state of the foreign key's internal triggers, and neither the plan nor the comparison of the layouts reports it.
# Expected: the attach or the plan refuses the table, or a DELETE has the same effect on the referring rows before and after the cutover.
# Actual: after the cutover the DELETE also removes the referring rows, and `reshard abort` does not restore them.
. "$(dirname "$0")/../lib.sh"
start_server 0
dsn=${admin_dsns[0]} run_sql "SET ROLE web" "
    CREATE TABLE accounts (customer_id bigint, tenant_id bigint, id bigint, PRIMARY KEY (customer_id, tenant_id, id));
    CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, account_id bigint, PRIMARY KEY (customer_id, tenant_id, id),
        FOREIGN KEY (customer_id, tenant_id, account_id) REFERENCES accounts ON DELETE CASCADE);
    INSERT INTO accounts VALUES (1, 1, 1), (1, 1, 2); INSERT INTO invoices VALUES (1, 1, 1, 1), (1, 1, 2, 2)"
[[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[0]} run_sql "ALTER TABLE accounts DISABLE TRIGGER ALL"
attach_servers 0 <<<SELECT
delete_and_reinsert_account() { # ACCOUNT_ID; $result is the number of its invoices afterwards
    run_refusable_sql BEGIN "DELETE FROM accounts WHERE customer_id = 1 AND tenant_id = 1 AND id = $1" "INSERT INTO accounts VALUES (1, 1, $1)" \
        COMMIT "SELECT count(*) FROM invoices WHERE customer_id = 1 AND tenant_id = 1 AND account_id = $1"
}
delete_and_reinsert_account 1
expected_row_count=$result
run_move --shards 1
delete_and_reinsert_account 2
assert_pgrekey reshard abort
assert_sql "invoice count" "$expected_row_count" "SELECT count(*) FROM invoices WHERE customer_id = 1 AND account_id = 2"
