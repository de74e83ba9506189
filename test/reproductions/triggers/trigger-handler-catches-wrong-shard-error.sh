#!/usr/bin/env bash
# Trigger: a trigger with EXCEPTION WHEN OTHERS inserts a notification with the invoice's customer and another tenant. The plan accepts it,
# because it names the new key's column and "the fence refuses a row of another shard". After the cutover the handler catches that refusal.
# Expected: 40 notifications for 40 acknowledged invoices, or a refusal of the plan or of the INSERT.
# Actual: every INSERT succeeds, and about half of the notifications are missing. WITHOUT_TRIGGER=1 omits the cutover.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, payer_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE notifications (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
CREATE FUNCTION notify_payer() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
    INSERT INTO notifications (customer_id, tenant_id) VALUES (NEW.customer_id, NEW.payer_id); RETURN NULL;
EXCEPTION WHEN OTHERS THEN RAISE LOG 'cannot notify: %', SQLERRM; RETURN NULL; END$$;
CREATE TRIGGER notify_payer AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION notify_payer();
SQL
start_move --shards=2 --no-default-lookups
if has_trigger; then assert_pgrekey reshard cutover; fi
for id in {1..40}; do run_refusable_sql "INSERT INTO invoices VALUES ($id, $id, $((id + 100)))"; done
assert_sql "notification count" 40 "SELECT count(*) FROM notifications"
