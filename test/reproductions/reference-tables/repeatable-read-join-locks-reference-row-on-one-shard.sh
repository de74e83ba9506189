#!/usr/bin/env bash
# Trigger: a REPEATABLE READ transaction runs FOR UPDATE without OF on a join with a reference row. Another client does so on another shard.
# Expected: the second gets 55P03 from NOWAIT, or a refusal. Actual: both hold the exclusive lock of the reference row.
# WITHOUT_TRIGGER=1 uses READ COMMITTED.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --reference-table coupons <<'SQL'
CREATE TABLE coupons (code text PRIMARY KEY); INSERT INTO coupons VALUES ('single-use');
CREATE TABLE invoices (customer_id bigint PRIMARY KEY, code text REFERENCES coupons);
INSERT INTO invoices VALUES (1, 'single-use'), (2, 'single-use');
SQL
format_lock() { echo "SELECT code FROM invoices JOIN coupons USING (code) WHERE customer_id = $1 FOR UPDATE NOWAIT"; } # CUSTOMER_ID
level="READ COMMITTED"
if has_trigger; then level="REPEATABLE READ"; fi
open_client holder "$dsn"
for customer_id in 1 2; do
    query_refusable_client holder "BEGIN ISOLATION LEVEL $level; $(format_lock $customer_id)"
    assert_sqlstate_or_refusal "the second lock" 55P03 "$(format_lock $((3 - customer_id)))"
    query_client holder COMMIT
done
