#!/usr/bin/env bash
# The standbys of one old shard replay 1.5 s late under a light load, and the schema has a reference table.
# Expected: `reshard verify` finishes, as it does without the reference table. Actual: every attempt outlasts the hold of the
# reference writes, and the next one chooses a standby again. WITHOUT_TRIGGER=1 makes the table an ordinary sharded one.
. "$(dirname "$0")/../lib.sh"
reference_flags=(--reference-table rates)
[[ ${WITHOUT_TRIGGER:-} ]] && reference_flags=()
start_cluster --shards 1 --replicas 3 "${reference_flags[@]}" <<<"CREATE TABLE rates (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    CREATE TABLE orders (LIKE rates INCLUDING ALL, amount integer DEFAULT 0)"
start_move --shards 1
for standby_dsn in $(get_cluster_status '.shards[] | select(.layout == "current") | .replicas[] | select(.role != "primary").dsn'); do
    dsn=$standby_dsn run_sql "ALTER SYSTEM SET recovery_min_apply_delay = '1500ms'" "SELECT pg_reload_conf()"
done
run_sql "INSERT INTO orders VALUES (1, 1)"
echo "UPDATE orders SET amount = amount + 1 WHERE customer_id = 1" >"$work_directory/load.sql"
"$POSTGRES_BIN/pgbench" -n -R 20 -T 300 -f "$work_directory/load.sql" "$dsn" &>/dev/null &
timeout_seconds=45 assert_pgrekey reshard verify
