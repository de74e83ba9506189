#!/usr/bin/env bash
# Trigger: a trigger inserts a notification with another tenant, and its handler names assert_failure. After the cutover the fence
# refuses the notifications that belong to another shard, and the handler catches that error.
# Expected: 40 notifications for 40 acknowledged invoices, or a refusal of the schema, the plan or the INSERT.
# Actual: every INSERT succeeds, and about half of the notifications are missing. WITHOUT_TRIGGER=1 names only OTHERS.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
conditions=OTHERS
if has_trigger; then conditions='assert_failure OR OTHERS'; fi
start_cluster <<SQL
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, payer_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE notifications (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE FUNCTION notify_payer() RETURNS trigger LANGUAGE plpgsql AS \$\$BEGIN
    INSERT INTO notifications (customer_id, tenant_id) VALUES (NEW.customer_id, NEW.payer_id); RETURN NULL;
EXCEPTION WHEN $conditions THEN RAISE LOG 'cannot notify: %', SQLERRM; RETURN NULL; END\$\$;
CREATE TRIGGER notify_payer AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION notify_payer();
SQL
run_move --shards=2 --no-default-lookups
for id in {1..40}; do run_refusable_sql "INSERT INTO invoices VALUES ($id, $id, $((id + 100)))"; done
assert_sql "notification count" 40 "SELECT count(*) FROM notifications"
