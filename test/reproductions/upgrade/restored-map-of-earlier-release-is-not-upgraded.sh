#!/usr/bin/env bash
# Trigger: the controllers lose their disks, and the shard's copy of the map has format version 3, as after release 0.3.0.
# The script sets that version itself, because release 0.1.0 ($PGREKEY_RELEASED) stores no copy. WITHOUT_TRIGGER=1 leaves the copy as it is.
# Expected: the leader upgrades the restored map, and the row is served. Actual: no upgrade starts, and every login hangs.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
start_deployment --replicas 3 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
run_sql "INSERT INTO invoices VALUES (1)"
shard_dsn=$(get_primary_dsns current)
dsn=$shard_dsn wait_until 40 is_sql_true "SELECT length(content) > 0 FROM pgrekey.map_copy" || fail_setup "the shard has no copy of the map"
stop_nodes router0 controller0 controller1 controller2
if [[ ! ${WITHOUT_TRIGGER:-} ]]; then
    dsn=$shard_dsn run_sql "SELECT replace(encode(content, 'base64'), chr(10), '') FROM pgrekey.map_copy"
    content=$(base64 --decode <<<"$result" | gunzip | sed -E 's/"format_version":[0-9]+/"format_version":3/' | gzip | base64)
    dsn=$shard_dsn run_sql "UPDATE pgrekey.map_copy SET content = decode('$content', 'base64')"
fi
stop_nodes host0 host1 host2
rm -rf "${nodes_directory:?}"/controller[012]
start_all_nodes
timeout_seconds=90 assert_pgrekey cluster restore
timeout_seconds=5 wait_until 40 is_sql_true "SELECT count(*) = 1 FROM invoices" || report_fault "the row within 40 s of the restore" "$result"
