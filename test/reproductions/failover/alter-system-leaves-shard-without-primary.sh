#!/usr/bin/env bash
# Trigger: an operator lowers max_connections by ALTER SYSTEM on every replica, and all hosts then lose power.
# Expected: the shard gets a primary, as one server would start with the lower value.
# Actual: every instance starts as a standby, which refuses a limit below that of its control file, so no replica can vote.
# WITHOUT_TRIGGER=1 raises the value instead.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/deployment.bash"
connection_count=400; if has_trigger; then connection_count=200; fi
write_configuration "max_connections: 300" # The default depends on the machine.
start_deployment <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY); INSERT INTO invoices VALUES (1)"
for replica_dsn in $(get_cluster_status '.shards[0].replicas[].dsn'); do
    dsn=$replica_dsn try_sql "ALTER SYSTEM SET max_connections = $connection_count" || { is_sql_refusal && accept_refusal; } || fail_setup "ALTER SYSTEM: $result"
done
stop_nodes host0 host1 host2; kill_postmasters; sleep 1
start_nodes host0 host1 host2
timeout_seconds=12 wait_until 40 is_sql_true "SELECT count(*) = 1 FROM invoices" ||
    report_fault "a primary within 40 s" "none; $(grep -h -m 1 -o 'FATAL.*insufficient.*' "$nodes_directory"/*/shards/*/postgres.log | head -n 1)"
