#!/usr/bin/env bash
# Trigger: one router loses its links to the controllers, but not to the shards. A migration through the other router then replaces a column,
# which changes the order of the columns. 12 s later a client runs COPY FROM without a column list through the first router. Needs root.
# Expected: the values are stored as by INSERT, or the COPY fails.
# Actual: the COPY succeeds with the former order, so two columns have each other's values. WITHOUT_TRIGGER=1 keeps the links.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
. "$(dirname "$0")/../support/machines.bash"
create_machines 1
start_deployment --shards 2 --replicas 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, tax int, amount int)"
isolated_dsn=$(get_cluster_status '.routers[1].dsn')
dsn=$isolated_dsn wait_until 15 try_sql "SELECT count(*) FROM invoices" || fail_setup "router2 does not answer: $result"
if has_trigger; then for controller in controller{1..3}; do drop_packets client2 "$controller"; done; fi
run_refusable_sql "ALTER TABLE invoices DROP COLUMN tax, ADD COLUMN tax int"
sleep 12
result=$(printf '1\t100\t19\n' | timeout 40 "${psql_command[@]}" "$isolated_dsn" -c "COPY invoices FROM STDIN" 2>&1) || accept_refusal
assert_sql "amount and tax" "100|19" "SELECT amount, tax FROM invoices"
