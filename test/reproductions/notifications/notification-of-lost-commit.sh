#!/usr/bin/env bash
# Trigger: the WAL senders of a primary stall, an administrator terminates a backend whose notifying commit waits for them, and the primary then fails.
# Expected: the listener gets the notification only if the row survives. Actual: it gets the notification of a transaction that has no effect.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE payments (customer_id bigint PRIMARY KEY)"
primary_dsn=$(get_primary_dsns current)
timeout 100 /usr/bin/python3 -uc 'import sys, psycopg
connection = psycopg.connect(sys.argv[1], autocommit=True)
print(connection.execute("LISTEN payments").statusmessage)
for notification in connection.notifies():
    print("payload", notification.payload)' "$dsn" &>"$work_directory/listener.log" &
wait_until 20 grep -qx LISTEN "$work_directory/listener.log" || fail_setup "LISTEN: $(<"$work_directory/listener.log")"
open_client writer "$dsn"
query_client writer "BEGIN; INSERT INTO payments VALUES (1); NOTIFY payments, 'paid'"
dsn=$primary_dsn run_sql "SELECT pid FROM pg_stat_replication"
for sender_pid in $result; do suspend_process "$sender_pid"; done
send_query writer COMMIT
signal_sql="pg_terminate_backend(pid)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || signal_sql=true
dsn=$primary_dsn wait_until 5 is_sql_true "SELECT bool_or($signal_sql) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT' AND usename <> current_user" ||
    fail_setup "no commit waits for the standbys"
sleep 0.5
fail_primary_host
wait_until 30 try_sql "SELECT count(*) FROM payments" || fail_setup "no failover: $result"
[[ $result == 1 ]] || ! grep -qx "payload paid" "$work_directory/listener.log" ||
    report_fault "no notification of a transaction without an effect" "the payload paid, and $result payments after the failover"
