#!/usr/bin/env bash
# Trigger: TRUNCATE ... RESTART IDENTITY through a router, on attached shards whose bigserial was interleaved in the usual way,
# by ALTER SEQUENCE ... INCREMENT 2 RESTART n. START is still 1 on every shard, and `attach` accepts that.
# Expected: 6 different ids, or 0A000. Actual: both shards issue 1, 3, 5, and the primary key is duplicated.
# WITHOUT_TRIGGER=1 omits RESTART IDENTITY.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
for index in 0 1; do
    start_server $index
    dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)" \
        "ALTER SEQUENCE orders_id_seq INCREMENT 2 RESTART $((index + 1))" "INSERT INTO orders (customer_id) VALUES ($index)"
done
attach_servers 0 1 <<<"SELECT"
run_refusable_sql "TRUNCATE orders $(if has_trigger; then echo RESTART IDENTITY; fi)"
for customer_id in {1..6}; do run_sql "INSERT INTO orders (customer_id) VALUES ($customer_id)"; done
run_sql "SELECT id FROM orders ORDER BY id"
[[ $(tr ' ' '\n' <<<"$result" | sort -u | wc -l) == 6 ]] || report_fault "6 different ids" "$result"
