#!/usr/bin/env bash
# Trigger: after a move to attached shards, a table is created and filled through a router. The administrator then attaches it
# as a partition on every shard. Expected: statements by the old key find its rows, or fail. Actual: they miss rows, without an error.
# WITHOUT_TRIGGER=1 attaches the table before it is filled.
. "$(dirname "$0")/../lib.sh"
for index in 0 1 2; do start_server $index; done
attach_servers 0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, year int, PRIMARY KEY (customer_id, tenant_id, year)) PARTITION BY LIST (year);
CREATE TABLE invoices_2025 PARTITION OF invoices FOR VALUES IN (2025);
INSERT INTO invoices SELECT id, id, 2025 FROM generate_series(1, 100) AS id;
SQL
echo "{shards: [\"${mover_dsns[1]}\", \"${mover_dsns[2]}\"], roles: [{name: web, password: web}], allow_asynchronous_failover: true}" >"$work_directory/targets.yaml"
run_move --targets "$work_directory/targets.yaml"
run_pgrekey reshard retire --yes
insert_rows() { run_sql "INSERT INTO $1 SELECT 1000 + id, id, 2026 FROM generate_series(1, 20) AS id"; } # TABLE

run_sql "CREATE TABLE invoices_2026 (LIKE invoices INCLUDING ALL)"
[[ ${WITHOUT_TRIGGER:-} ]] || insert_rows invoices_2026
for index in 1 2; do dsn=${admin_dsns[index]} run_refusable_sql "ALTER TABLE invoices ATTACH PARTITION invoices_2026 FOR VALUES IN (2026)"; done
[[ ! ${WITHOUT_TRIGGER:-} ]] || insert_rows invoices

mapfile -t queries < <(seq -f "SELECT customer_id FROM invoices WHERE customer_id = %g" 1001 1020)
assert_sql_or_refusal "the customers" "$(seq -s ' ' 1001 1020)" "${queries[@]}"
