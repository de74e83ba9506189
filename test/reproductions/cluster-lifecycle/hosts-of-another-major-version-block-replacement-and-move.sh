#!/usr/bin/env bash
# Trigger: the controllers and three hosts have PostgreSQL 15, and three more hosts a later version.
# Expected: replace-host refuses a successor of another version, and plan refuses mixed hosts and a pg_dump that is older than the shards.
# Actual: the successor repeats base backups forever, and such moves block in provisioning or preparing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
old_bin=${POSTGRES_BIN_15:-/usr/lib/postgresql/15/bin}
[[ $old_bin != "$POSTGRES_BIN" ]] || POSTGRES_BIN=${POSTGRES_BIN_18:-/opt/pgrekey/postgresql-18/bin}
assert_refusal() { # MESSAGE_PART ARGUMENTS...
    timeout_seconds=20 try_pgrekey "${@:2}" && result=success
    [[ $result == *"$1"* ]] || report_fault "a refusal of $2 $3 with \"$1\"" "$result"
}
agent_bin_directory=$old_bin write_configuration
start_deployment <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
host_count=6 write_configuration
start_nodes host3 host4 host5
wait_until 30 is_cluster_status '[.agents[] | select(.is_reachable)] | length == 6' || fail_setup "the added agents do not answer"
assert_refusal "it runs PostgreSQL 15, but host host3 has version" cluster replace-host --host host0 --to host3
assert_refusal "older major version on host0" reshard plan --shards 1 --key tenant_id --hosts host0,host3,host4
run_move --shards 1 --hosts host3,host4,host5
assert_pgrekey reshard retire --yes
assert_refusal "but host host0 has version 15" cluster replace-host --host host3
assert_refusal "has pg_dump 15" reshard plan --shards 1 --key tenant_id --hosts host3,host4,host5
