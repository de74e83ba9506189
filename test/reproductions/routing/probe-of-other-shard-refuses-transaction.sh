#!/usr/bin/env bash
# After a cutover, a transaction updates two rows of one tenant, the second by the old key and its id. Both statements return txid_current().
# The customer also has rows on another shard. If the router probes that shard first, it refuses the statement before it knows of any row.
# Expected: every transaction commits, as it does when the statement is a fan-out. Actual: 0A000 for the tenants of one shard.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, total int);
SQL
run_sql "INSERT INTO invoices SELECT i, 1, (i + 1) / 2, 0 FROM generate_series(1, 40) i"
run_move
id_expression=id
[[ -z ${WITHOUT_TRIGGER:-} ]] || id_expression='id + 0' # Without a value of the generated key, the statement is a fan-out.
for tenant_id in {1..20}; do
    assert_sql "results of tenant $tenant_id" "t t" BEGIN \
        "UPDATE invoices SET total = 1 WHERE tenant_id = $tenant_id AND id = $((2 * tenant_id - 1)) RETURNING txid_current() > 0" \
        "UPDATE invoices SET total = 1 WHERE customer_id = 1 AND $id_expression = $((2 * tenant_id)) RETURNING txid_current() > 0" COMMIT
done
