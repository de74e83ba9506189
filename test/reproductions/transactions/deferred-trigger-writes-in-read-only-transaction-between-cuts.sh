#!/usr/bin/env bash
# Trigger: between cuts, a transaction takes a value of a deferred unique constraint from a row of the other layout, and then sets READ ONLY.
# The conflict with that row's follower row ends the early run of the deferred triggers, so they run in the commit, which is writable.
# Expected: 25006 and no audit row, as on PostgreSQL. Actual: the trigger writes, and the transaction commits. WITHOUT_TRIGGER=1 cuts all ranges.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-unique all <<'SQL'
CREATE TABLE orders (customer_id bigint, tenant_id bigint, number int UNIQUE INITIALLY DEFERRED, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE audits (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO orders VALUES (1, 10, 1);
CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO audits (customer_id, tenant_id) VALUES (NEW.customer_id, NEW.tenant_id); RETURN NULL; END';
CREATE CONSTRAINT TRIGGER record_audit AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION record_audit();
SQL
start_move --shards 1 --assume-unique all # Tenants 7 and 10 are in different ranges.
if [[ ${WITHOUT_TRIGGER:-} ]] || ! try_pgrekey reshard cutover --tenant 10; then assert_pgrekey reshard cutover; fi
assert_sqlstate_or_refusal "the commit" 25006 BEGIN "INSERT INTO orders VALUES (1, 7, 1)" "DELETE FROM orders WHERE tenant_id = 10" \
    "SET TRANSACTION READ ONLY" COMMIT
assert_sql "tenant_id of the order, and the audit count" "10 0" "SELECT tenant_id FROM orders" "SELECT count(*) FROM audits"
