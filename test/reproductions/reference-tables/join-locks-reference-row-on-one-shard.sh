#!/usr/bin/env bash
# Trigger: two transactions run FOR UPDATE without OF on a join of one reference row with sharded rows of different shards.
# Expected: the second gets 55P03 from NOWAIT, or a refusal. Actual: both hold the exclusive lock of the reference row.
# WITHOUT_TRIGGER=1 joins two different invoices of one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster --reference-table coupons <<'SQL'
CREATE TABLE coupons (code text PRIMARY KEY);
INSERT INTO coupons VALUES ('single-use');
CREATE TABLE invoices (customer_id bigint, id bigint, code text REFERENCES coupons, PRIMARY KEY (customer_id, id));
INSERT INTO invoices VALUES (1, 1, 'single-use'), (1, 2, 'single-use'), (2, 2, 'single-use');
SQL
format_lock() { echo "SELECT code FROM invoices JOIN coupons USING (code) WHERE customer_id = $1 AND id = $2 FOR UPDATE NOWAIT"; } # CUSTOMER_ID ID
second_customer_id=1
if has_trigger; then second_customer_id=2; fi
open_client holder "$dsn"
query_refusable_client holder "BEGIN; $(format_lock 1 1)"
[[ $result == single-use ]] || fail_setup "lock the coupon: $result"
assert_sqlstate_or_refusal "the second lock" 55P03 "$(format_lock $second_customer_id 2)"
