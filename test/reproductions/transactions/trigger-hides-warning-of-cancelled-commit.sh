#!/usr/bin/env bash
# Trigger: a trigger runs SET LOCAL client_min_messages = error. The primary's WAL senders stall, an operator cancels the
# statement that waits for them, and the primary's host then fails.
# Expected: the schema or the write is refused, the writer gets an error, or the row survives.
# Actual: the router misses the warning of the cancelled wait and acknowledges the commit, which the failover loses.
# WITHOUT_TRIGGER=1 omits the SET LOCAL, and the writer gets 08007.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
setting=''; if has_trigger; then setting='SET LOCAL client_min_messages = error;'; fi
start_cluster --shards 1 --replicas 3 <<EOF_SCHEMA
CREATE TABLE orders (customer_id bigint, id bigint, status text);
CREATE FUNCTION normalize_order() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN $setting NEW.status := lower(NEW.status); RETURN NEW; END \$\$;
CREATE TRIGGER normalize_order BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION normalize_order();
EOF_SCHEMA
run_refusable_sql "INSERT INTO orders VALUES (1, 0, 'OPEN')"
open_client administrator "$(get_primary_dsns current)"; open_client writer "$dsn"
query_client administrator "SELECT pid FROM pg_stat_replication"; sender_pids=$result
query_client writer "INSERT INTO orders VALUES (1, 1, 'OPEN')" # Renews the lease.
for pid in $sender_pids; do suspend_process "$pid"; done
send_query writer "INSERT INTO orders VALUES (1, 2, 'OPEN') RETURNING id"
cancel_waiting_write() {
    query_client administrator "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query NOT LIKE '%pgrekey_lease%'"
    [[ $result == *t* ]]
}
wait_until 5 cancel_waiting_write || fail_setup "the write did not wait for the standbys"
sleep 0.2
fail_primary_host
read_result writer; write_result=$result
wait_until 30 try_sql "SELECT count(*) FROM orders WHERE customer_id = 1 AND id = 2" || fail_setup "no failover within 30 s: $result"
[[ $write_result == *ERROR* ]] || assert_equal "the count of the acknowledged row to be" 1 "$result"
