#!/usr/bin/env bash
# Trigger: a client runs LISTEN on one router. Inserts through another router fire a trigger's pg_notify on both shards.
# Expected: it receives both notifications. Actual: LISTEN is refused with 0A000.
# WITHOUT_TRIGGER=1 listens on each primary instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
start_cluster --routers 2 <<'SQL'
CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
CREATE FUNCTION notify_insert() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_notify('changes', 'customer' || NEW.customer_id); RETURN NULL; END$$;
CREATE TRIGGER notify_insert AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION notify_insert();
SQL
listener_dsns=$(get_cluster_status '.routers[1].dsn'); has_trigger || listener_dsns=$(get_primary_dsns current)
listener_names=()
for listener_dsn in $listener_dsns; do
    listener_names+=("listener${#listener_names[@]}")
    assert_listen "${listener_names[-1]}" "$listener_dsn" changes
done
for customer_id in 1 2; do
    run_sql "INSERT INTO invoices VALUES ($customer_id)"
    wait_until 10 has_notification "customer$customer_id" "${listener_names[@]}" || report_fault "the notification customer$customer_id" "none within 10 s"
done
assert_equal "payloads" "customer1 customer2" "$(grep -o 'customer[12]' <<<"$notifications" | paste -sd ' ')"
