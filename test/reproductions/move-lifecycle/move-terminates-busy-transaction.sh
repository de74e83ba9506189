#!/usr/bin/env bash
# Trigger: a batch job's transaction writes one row on each shard, and then five rows per second on the second shard for 25 s,
# while the operator runs `reshard start`. Its client is never silent for more than 0.2 s.
# Expected: the transaction commits, and the move waits for it, as it does if the job alternates between the shards.
# Actual: the first shard's agent takes its idle backend for a silent client and terminates it, so the job's COMMIT fails.
. "$(dirname "$0")/../lib.sh"

start_cluster <<<'CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));'
write_statements() {
    local tenant_id customer_id=2
    echo "BEGIN; INSERT INTO invoices VALUES (1, 0); INSERT INTO invoices VALUES (2, 0);"
    for tenant_id in {1..125}; do
        [[ ! ${WITHOUT_TRIGGER:-} ]] || customer_id=$((1 + tenant_id % 2))
        echo "INSERT INTO invoices VALUES ($customer_id, $tenant_id);"
        sleep 0.2
    done
    echo "COMMIT;"
}
write_statements | "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" &>"$work_directory/job.log" &
job_pid=$!
sleep 1
run_refusable_pgrekey reshard start --key tenant_id --shards 2
wait $job_pid || report_fault "the busy transaction to commit" "$(head -n 1 "$work_directory/job.log")"
assert_sql "row count" 127 "SELECT count(*) FROM invoices"
