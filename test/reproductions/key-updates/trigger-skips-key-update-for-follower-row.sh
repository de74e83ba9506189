#!/usr/bin/env bash
# Trigger: a BEFORE trigger compares the whole new key, and skips an update if the tenant has another row.
# Between cuts, a transaction deletes the row of a tenant, and gives that tenant a row of the other layout.
# Expected: the row is updated, or a refusal. Actual: UPDATE 0, because the trigger finds the deleted row's follower row.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-colocated all <<'SQL'
CREATE TABLE licenses (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL);
INSERT INTO licenses (customer_id, tenant_id) VALUES (1, 7), (1, 10);
CREATE FUNCTION skip_duplicate() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN IF EXISTS (SELECT FROM licenses WHERE tenant_id = NEW.tenant_id AND id <> NEW.id) THEN RETURN NULL; END IF; RETURN NEW; END';
CREATE TRIGGER skip_duplicate BEFORE UPDATE ON licenses FOR EACH ROW EXECUTE FUNCTION skip_duplicate();
SQL
start_move --shards 1 --assume-colocated all # Tenants 7, 8 and 10 are in three different ranges.
assert_pgrekey reshard cutover --tenant 10
assert_sql "the tenant after an update within one shard" 8 "UPDATE licenses SET tenant_id = 8 WHERE tenant_id = 7 RETURNING tenant_id"
assert_sql_or_refusal "the tenant" 10 BEGIN "DELETE FROM licenses WHERE tenant_id = 10" \
    "UPDATE licenses SET tenant_id = 10 WHERE tenant_id = 8 RETURNING tenant_id" COMMIT
