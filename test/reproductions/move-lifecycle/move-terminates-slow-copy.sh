#!/usr/bin/env bash
# Trigger: a transaction writes a row, and then sends five rows per second to a COPY for 16 s, while `reshard start` runs.
# Expected: it commits. Actual: the router buffers the rows, so the agent takes the idle backend for a silent client and terminates it.
. "$(dirname "$0")/../lib.sh"

start_cluster <<<'CREATE TABLE invoices (customer_id bigint, tenant_id bigint, note text, PRIMARY KEY (customer_id, tenant_id));'
write_statements() {
    local tenant_id
    printf '%s\n' "BEGIN; INSERT INTO invoices VALUES (1, 0);" "COPY invoices FROM STDIN;"
    for tenant_id in {1..80}; do
        printf '1\t%d\t%020000d\n' "$tenant_id" 0 # psql buffers smaller rows.
        sleep 0.2
    done
    printf '%s\n' '\.' "COMMIT;"
}
write_statements | "${psql_command[@]}" -v ON_ERROR_STOP=1 "$dsn" &>"$work_directory/job.log" &
job_pid=$!
timeout_seconds=90 run_refusable_pgrekey reshard start --key tenant_id --shards 2
wait $job_pid || report_fault "the COPY to commit" "$(head -n 1 "$work_directory/job.log")"
assert_sql "row count" 81 "SELECT count(*) FROM invoices"
