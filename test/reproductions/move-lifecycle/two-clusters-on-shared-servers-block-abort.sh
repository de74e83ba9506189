#!/usr/bin/env bash
# Trigger: two pgrekey clusters attach different databases of the same two servers, and the second starts a move while the first is between cuts.
# Slots and replication origins belong to a server, and both moves use the same names, so each drops the other's slots and ends its sessions.
# Expected: the second `attach` or `start` is refused, or the first cluster's `abort` finishes within 40 s.
# Needs 1.5 GB. Actual: both are accepted, both copy their sources again and again, and `abort` does not finish. WITHOUT_TRIGGER=1 starts no second move.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
second_directory=$work_directory/second
trap 'status=$?; PGREKEY_DATA_DIR=$second_directory "$PGREKEY" cluster down &>/dev/null || true; set +e; (exit $status); clean_up' EXIT
schema="CREATE TABLE invoices (customer_id bigint, tenant_id bigint, amount int, PRIMARY KEY (customer_id, tenant_id))"
for index in 0 1; do
    start_server $index max_replication_slots=40 max_wal_senders=40
    dsn=${admin_dsns[index]} run_sql "CREATE DATABASE billing OWNER web"
    dsn=${admin_dsns[index]/shop/billing} run_sql "GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop,
        pg_replication_origin_oid, pg_replication_origin_session_setup TO mover" "SET ROLE web" "$schema"
done
attach_servers 0 1 <<<"$schema"
for index in 0 1; do for database in shop billing; do
    dsn=${admin_dsns[index]/shop/$database} run_sql "INSERT INTO invoices SELECT n, n, 0 FROM generate_series(1, 1500000) n WHERE n % 2 = $index"
done; done
start_move
assert_pgrekey reshard cutover --percent 50
PGREKEY_DATA_DIR=$second_directory run_refusable_pgrekey cluster attach --key customer_id --function modulo --replicas 1 --routers 1 \
    --port "$(find_free_port)" "${attach_flags[@]}" --shard "${mover_dsns[0]/shop/billing}" --shard "${mover_dsns[1]/shop/billing}"
if has_trigger; then PGREKEY_DATA_DIR=$second_directory run_refusable_pgrekey reshard start --key tenant_id --shards 2; fi
sleep 8
run_sql "UPDATE invoices SET amount = 1 WHERE customer_id <= 100"
timeout_seconds=40 assert_pgrekey reshard abort
assert_sql "row count and sum of amounts" "1500000|100" "SELECT count(*), sum(amount) FROM invoices"
