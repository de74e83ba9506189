#!/usr/bin/env bash
# Trigger: a pg_basebackup of a standby of release 0.1.0, which contains the password file, is started after the upgrade.
# Both standbys then stop.
# Expected: a commit waits for a standby. Actual: the copy acknowledges it, so a loss of the primary would lose it.
# WITHOUT_TRIGGER=1 does not start the copy.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
unset PGPASSWORD # It would override the password file in the backup.
use_first_release
start_cluster --shards 1 --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
install -d -m 777 "$work_directory/server0"
run_server_program pg_basebackup --checkpoint=fast -D "$work_directory/server0/data" \
    -d "$(get_cluster_status 'first(.shards[0].replicas[] | select(.role == "standby")).dsn')"
upgrade_cluster
wait_until 30 try_sql "INSERT INTO invoices VALUES (1)" || fail_setup "no write after the upgrade: $result"
[[ ${WITHOUT_TRIGGER:-} ]] || run_server_program pg_ctl start -D "$work_directory/server0/data" -l "$work_directory/server0/log" \
    -o "-h '' -k '$work_directory/server0'" >/dev/null
read -ra standby_pids < <(get_cluster_status '[.shards[0].replicas[] | select(.role == "standby").pid] | join(" ")')
dsn=$(get_primary_dsns current)
for pid in $(get_cluster_status '.agents[].pid'); do suspend_process "$pid"; done
kill -INT "${standby_pids[@]}"
sleep 2
timeout_seconds=5 try_sql "SELECT pg_logical_emit_message(true, 'test', '')" || { [[ $? == 124 ]] && exit 0; fail_setup "$result"; }
report_fault "a commit to wait while both standbys are stopped" "its acknowledgement"
