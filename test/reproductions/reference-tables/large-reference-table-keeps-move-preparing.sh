#!/usr/bin/env bash
# A reference table of 3 million rows gets 20 single-row updates a second while a move starts.
# Expected: the move leaves phase preparing. Actual: each catch-up scans the table for longer than the hold of 1.2 s, so it is repeated for ever.
# The enum in the key only makes the scan slower; with a bigint key it takes about 12 million rows. WITHOUT_TRIGGER=1 omits the updates.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --reference-table prices <<<"CREATE TABLE orders (customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id));
    CREATE TYPE currency AS ENUM ('EUR', 'USD');
    CREATE TABLE prices (product_id bigint, currency currency, amount integer);
    INSERT INTO prices SELECT generate_series(1, 3000000), 'EUR', 1;
    ALTER TABLE prices ADD PRIMARY KEY (product_id, currency)"
echo "UPDATE prices SET amount = amount + 1 WHERE product_id = 7 AND currency = 'EUR'" >"$work_directory/load.sql"
[[ ${WITHOUT_TRIGGER:-} ]] || "$POSTGRES_BIN/pgbench" -n -R 20 -T 300 -f "$work_directory/load.sql" "$dsn" &>/dev/null &
run_refusable_pgrekey reshard start --key tenant_id --shards 1
wait_until 45 is_move_status '.phase != "provisioning" and .phase != "preparing"' ||
    report_fault "phase copying within 45 s" "$(get_move_status '"phase \(.phase), blocked_reason \(.blocked_reason | tojson)"')"
