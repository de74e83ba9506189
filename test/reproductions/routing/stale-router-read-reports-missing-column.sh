#!/usr/bin/env bash
# Trigger: a router has missed the cuts, the retirement and an ADD COLUMN. It gets a read of that column.
# Expected: the row, or a refusal with 40001. Actual: 42703 from the retired shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/proxiedrouter.bash"
start_cluster <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id)); INSERT INTO invoices VALUES (1, 1)"
start_move
start_proxied_router
dsn=$extra_dsn run_sql "SELECT FROM invoices WHERE customer_id = 1 AND tenant_id = 1"
suspend_process "$proxy_pid"
for command in cutover "retire --yes"; do
    # shellcheck disable=SC2086 # A command and its flag.
    run_pgrekey reshard $command
done
run_sql "ALTER TABLE invoices ADD extra int"
dsn=$extra_dsn try_sql "SELECT extra FROM invoices WHERE customer_id = 1 AND tenant_id = 1" || [[ $result == 'ERROR 40001'* ]] ||
    report_fault 40001 "$result"
