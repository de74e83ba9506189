#!/usr/bin/env bash
# Trigger: JDBC with autosave=always sets a savepoint of one name before each statement. One UPDATE changes two shards, and the backend
# of the second shard then ends. The application catches the error of the next statement and commits, which is the purpose of autosave.
# Expected: an error, or both rows of that UPDATE or none.
# Actual: as in failed-savepoint-commits-half-of-transfer. WITHOUT_TRIGGER=1 keeps the backend.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
for index in 0 1; do start_server $index; done
attach_servers 0 1 <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int, note text)"
run_sql "INSERT INTO accounts VALUES (1, 0), (2, 0)"
terminates_backend=0; if has_trigger; then terminates_backend=1; fi
replies=$(java -cp "${JDBC_JAR:-/usr/share/java/postgresql.jar}" "$(dirname "$0")/../support/AutosaveTransfer.java" \
    "jdbc:postgresql://$(get_cluster_status '.routers[0].address')/shop?user=web&password=web" \
    "jdbc:postgresql://${admin_dsns[0]#*@}?user=postgres" 1 $terminates_backend) || fail_setup "the Java program: $replies"
run_sql "SELECT balance FROM accounts ORDER BY balance"
[[ $result == '0 0' || $result == '-100 100' ]] || report_fault "both parts of the transfer or none" "the balances $result; $replies"
