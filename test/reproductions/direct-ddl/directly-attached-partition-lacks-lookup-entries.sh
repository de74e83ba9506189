#!/usr/bin/env bash
# Trigger: after a move, a table is created and filled through a router. The administrator then attaches it as a partition
# on every shard, since the router refuses that. Expected: statements by the old key find its rows, or fail.
# Actual: they miss the rows for good, without an error. WITHOUT_TRIGGER=1 attaches the table before it is filled.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, year int, PRIMARY KEY (customer_id, tenant_id, year)) PARTITION BY LIST (year);
CREATE TABLE invoices_2025 PARTITION OF invoices FOR VALUES IN (2025);
INSERT INTO invoices SELECT id, id, 2025 FROM generate_series(1, 100) AS id;
SQL
run_move
run_pgrekey reshard retire --yes
attach_partition() {
    local dsn
    for dsn in $(get_primary_dsns current); do
        try_sql "ALTER TABLE invoices ATTACH PARTITION invoices_2026 FOR VALUES IN (2026)" || accept_refusal
    done
}

run_sql "CREATE TABLE invoices_2026 (LIKE invoices INCLUDING ALL)"
[[ ! ${WITHOUT_TRIGGER:-} ]] || attach_partition
run_sql "INSERT INTO invoices$([[ ${WITHOUT_TRIGGER:-} ]] || echo _2026) SELECT 1000 + id, id, 2026 FROM generate_series(1, 20) AS id"
[[ ${WITHOUT_TRIGGER:-} ]] || attach_partition
sleep 6 # Routers read the definitions every 5 s.

assert_sql_or_refusal "the row count of a fan-out" 20 "SELECT count(*) FROM invoices WHERE customer_id > 1000"
mapfile -t queries < <(seq 1001 1020 | sed 's/.*/SELECT customer_id FROM invoices WHERE customer_id = &/')
assert_sql_or_refusal "the customers" "$(seq -s ' ' 1001 1020)" "${queries[@]}"
