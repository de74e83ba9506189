#!/usr/bin/env bash
# An open transaction keeps a move in phase preparing, and the operator aborts it.
# Expected: the new shards refuse a direct insert, as after any other abort. Actual: they have the table but no fence, and accept it.
# WITHOUT_TRIGGER=1 aborts in phase streaming.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id))"
open_client writer "$dsn"
[[ ${WITHOUT_TRIGGER:-} ]] && start_move --shards 1
query_client writer "BEGIN; INSERT INTO orders VALUES (1, 1)"
[[ ${WITHOUT_TRIGGER:-} ]] || run_pgrekey reshard start --key tenant_id --shards 1
has_new_table() { new_dsn=$(get_primary_dsns target) && [[ $new_dsn ]] && dsn=$new_dsn is_sql_true "SELECT to_regclass('public.orders') IS NOT NULL"; }
wait_until 20 has_new_table || fail_setup "the new shard does not get the table"
"$PGREKEY" reshard abort &>/dev/null &
abort_pid=$!
wait_until 20 is_move_status '.phase | startswith("abort")' || fail_setup "the abort does not begin"
query_client writer COMMIT
wait "$abort_pid"
if dsn=$new_dsn try_sql "INSERT INTO orders VALUES (2, 2)"; then report_fault "a refused insert on the closed shard" success; fi
