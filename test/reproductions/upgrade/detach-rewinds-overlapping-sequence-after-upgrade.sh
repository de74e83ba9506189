#!/usr/bin/env bash
# Trigger: each attached shard has its own bigserial from 1, and the cluster is upgraded from 0.1.0 ($PGREKEY_RELEASED) and detached.
# With CHANGE=rename, this release attaches, and a migration through the router renames the sequence. WITHOUT_TRIGGER=1 does neither.
# Promise: detach "restores the schema and the sequences' scheme". There is no direct DDL and no move.
# Expected: no shard issues one of its own values again. Actual: the leader interleaves the sequence, and detach restarts it on one shard.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/upgrade.bash"
change=${CHANGE:-upgrade}; [[ ! ${WITHOUT_TRIGGER:-} ]] || change=none
[[ $change != upgrade ]] || use_first_release
format_insert() { echo "INSERT INTO invoices (customer_id) SELECT $1 FROM generate_series(1, 10 + $1)"; } # SHARD_INDEX
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (id bigserial, customer_id bigint, PRIMARY KEY (customer_id, id))"
run_sql "$(format_insert 0)" "$(format_insert 1)"
case $change in
upgrade) upgrade_cluster ;;
rename) run_sql "ALTER SEQUENCE invoices_id_seq RENAME TO bills_id_seq" ;;
esac
dsn=${admin_dsns[0]} wait_until 12 is_sql_true "SELECT increment_by > 1 FROM pg_sequences WHERE schemaname = 'public'" || true
sleep 1
run_sql "$(format_insert 0)" "$(format_insert 1)"
assert_pgrekey cluster detach --yes
for index in 0 1; do
    dsn=${admin_dsns[index]} try_sql "SET ROLE web" "$(format_insert $index)" || report_fault "unused values on server $index after detach" "$result"
done
