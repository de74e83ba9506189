#!/usr/bin/env bash
# Trigger: a trigger stores the sum of a device's active subscriptions: "device_id = NEW.device_id AND ended_at IS NULL" (--assume-colocated).
# Between cuts, one transaction ends a device's subscription with an UPDATE, and inserts one for another tenant. No row is deleted.
# Expected: each total is 100. Actual: 200 if the two tenants are in different layouts, because the owner is asked without "ended_at IS NULL".
# WITHOUT_TRIGGER=1 tests "state = 'active'" instead, which the owner's query keeps.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
condition='ended_at IS NULL'; [[ ! ${WITHOUT_TRIGGER:-} ]] || condition="state = 'active'"
start_cluster --shards 1 --assume-colocated store_total <<SQL
CREATE TABLE subscriptions (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, device_id bigint NOT NULL,
    amount int, total int, state text DEFAULT 'active', ended_at date);
CREATE FUNCTION store_total() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
    NEW.total := NEW.amount + (SELECT coalesce(sum(amount), 0) FROM subscriptions WHERE device_id = NEW.device_id AND $condition);
    RETURN NEW; END \$\$;
CREATE TRIGGER store_total BEFORE INSERT ON subscriptions FOR EACH ROW EXECUTE FUNCTION store_total();
INSERT INTO subscriptions (customer_id, tenant_id, device_id, amount) SELECT n, n, n, 100 FROM generate_series(1, 20) n;
SQL
start_move --shards 1 --assume-colocated store_total
cut_over_at_once --percent 50
for id in {1..20}; do
    run_refusable_sql BEGIN "UPDATE subscriptions SET state = 'ended', ended_at = '2026-01-01' WHERE customer_id = $id AND tenant_id = $id" \
        "INSERT INTO subscriptions (customer_id, tenant_id, device_id, amount) VALUES ($id, $((id + 100)), $id, 100)" COMMIT
done
assert_sql "sum of the totals" 2000 "SELECT sum(total) FROM subscriptions WHERE ended_at IS NULL"
