#!/usr/bin/env bash
# Trigger: after release 0.1.0 has attached the shards, a superuser creates a table with a serial column in a schema of its own,
# as a monitoring or maintenance tool does. 0.1.0 keeps serving. The operator then follows the three steps of the upgrade.
# Promise: CHANGELOG.md: the leader upgrades each shard, and routers then accept clients. No listed precondition is violated.
# Expected: the routers serve again. Actual: the upgrade repeats "permission denied for schema dba" for ever, no router accepts
# a client, and 0.1.0 refuses the cluster.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
use_first_release
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
id_type=serial; [[ ! ${WITHOUT_TRIGGER:-} ]] || id_type=integer
dsn=${admin_dsns[1]} run_sql "CREATE SCHEMA dba; CREATE TABLE dba.maintenance_log (id $id_type, message text)"
run_sql "INSERT INTO invoices VALUES (1), (2)"
timeout_seconds=25 try_upgrade ||
    report_fault "the upgrade to finish" "$result $(grep -ho 'error=.*permission denied.*' "$PGREKEY_DATA_DIR"/logs/controller*.log | tail -n 1)"
assert_sql "row count" 2 "SELECT count(*) FROM invoices"
