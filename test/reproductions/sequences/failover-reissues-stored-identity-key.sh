#!/usr/bin/env bash
# Trigger: the shard key is an identity column. Several clients insert while the WAL of one primary has not reached
# its standbys, and that primary's host fails.
# Expected: later inserts get unused values.
# Actual: the router draws values on that primary without waiting for its standbys, and commits the rows on the other shard.
# The new primary issues the same values again, so an insert fails with 23505. WITHOUT_TRIGGER=1 declares the column as bigserial.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
column_type=bigserial; if has_trigger; then column_type='bigint GENERATED ALWAYS AS IDENTITY'; fi
start_cluster --replicas 3 <<<"CREATE TABLE customers (customer_id $column_type PRIMARY KEY, name text)"
open_client administrator "$(get_cluster_status '.shards[0].replicas[] | select(.role == "primary").dsn')"
query_client administrator "SELECT pid FROM pg_stat_replication"; sender_pids=$result
clients=(writer{1..28})
for client in "${clients[@]}"; do open_client "$client" "$dsn"; done
for _ in 1 2; do # Opens pooled connections to both shards.
    for client in "${clients[@]}"; do send_query "$client" "SELECT count(*), pg_sleep(0.2) FROM customers"; done
    for client in "${clients[@]}"; do read_result "$client"; done
done

for pid in $sender_pids; do suspend_process "$pid"; done
for client in "${clients[@]}"; do send_query "$client" "INSERT INTO customers (name) VALUES ('before the failover')"; done
sleep 0.5
fail_primary_host
for client in "${clients[@]}"; do read_result "$client"; done

wait_until 30 try_sql "SELECT count(*) FROM customers" || fail_setup "no failover within 30 s: $result"
for client in "${clients[@]}" "${clients[@]}"; do
    send_query "$client" "INSERT INTO customers (name) VALUES ('after the failover')"; read_result "$client"
    [[ $result != *ERROR* ]] || report_fault "an unused customer_id" "$result"
done
