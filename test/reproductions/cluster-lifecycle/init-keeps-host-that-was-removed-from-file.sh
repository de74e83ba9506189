#!/usr/bin/env bash
# Trigger: the first `cluster init` times out, because the file lists a fourth host that does not exist. The operator deletes that
# host from the file, restarts every process, and runs the command again.
# Promise: `cluster init` can be repeated after a failure.
# Expected: success on the three hosts. Actual: the first attempt registered the fourth host for good, and every later one places replicas there.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/deployment.bash"
echo "CREATE TABLE invoices (customer_id bigint PRIMARY KEY)" >"$work_directory/schema.sql"
initialize() { try_pgrekey cluster init --shards 2 --key customer_id --schema "$work_directory/schema.sql" --timeout "$1"; } # TIMEOUT
write_configuration
[[ ${WITHOUT_TRIGGER:-} ]] || host_count=4 write_configuration
start_all_nodes
if ! initialize 20s; then
    write_configuration
    stop_nodes "${!node_pids[@]}"; start_all_nodes
    initialize 25s || report_fault "init to succeed with the corrected file" "$result; hosts $(get_cluster_status '[.agents[].name] | join(", ")')"
fi
