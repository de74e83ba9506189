#!/usr/bin/env bash
# Trigger: a domain gets a constraint directly on each attached shard. Its function reads a sharded table.
# A write of a column of that domain follows after the router's next read of the definitions.
# Expected: 23514, because the blocked code exists, or a refusal. Actual: the check reads only its own shard, and the row is stored.
# WITHOUT_TRIGGER=1 stores the blocked code on the invoice's own shard.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
attach_servers 0 1 <<'SQL'
CREATE DOMAIN coupon_code AS text;
CREATE TABLE blocked_codes (customer_id bigint, code text, PRIMARY KEY (customer_id, code));
CREATE TABLE invoices (customer_id bigint, id bigint, coupon coupon_code, PRIMARY KEY (customer_id, id));
SQL
blocking_customer_id=2
[[ ! ${WITHOUT_TRIGGER:-} ]] || blocking_customer_id=1
run_sql "INSERT INTO blocked_codes VALUES ($blocking_customer_id, 'FREE')" "INSERT INTO invoices VALUES (1, 1, 'SPRING')"
for index in 0 1; do
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" \
        "CREATE FUNCTION is_allowed(text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT NOT EXISTS (SELECT FROM blocked_codes WHERE code = \$1)'" \
        "ALTER DOMAIN coupon_code ADD CHECK (is_allowed(VALUE))"
done
sleep 7
assert_sqlstate_or_refusal "a blocked coupon" 23514 "INSERT INTO invoices VALUES (1, 2, 'FREE')"
