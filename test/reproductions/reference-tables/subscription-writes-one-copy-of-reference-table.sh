#!/usr/bin/env bash
# Trigger: a subscription on the second attached shard replicates into a reference table. Its publisher inserts a row.
# Expected: the fence fails the apply worker, so the publisher retains the change, or every read returns the row.
# WITHOUT_TRIGGER=1 inserts through the router.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1; start_server 2
rates="CREATE TABLE rates (year int PRIMARY KEY, rate int)" insertion="INSERT INTO rates VALUES (2027, 19)"
attach_flags+=(--reference-table rates)
attach_servers 0 1 <<<"$rates; CREATE TABLE invoices (customer_id bigint, tenant_id bigint, year int, PRIMARY KEY (customer_id, tenant_id))"
run_sql "INSERT INTO invoices VALUES (1, 1, 2027), (2, 2, 2027)"
dsn=${admin_dsns[2]} run_sql "$rates" "CREATE PUBLICATION rates FOR TABLE rates"
dsn=${admin_dsns[1]} run_sql "CREATE SUBSCRIPTION rates CONNECTION '${admin_dsns[2]}' PUBLICATION rates WITH (copy_data = false)"
if [[ ${WITHOUT_TRIGGER:-} ]]; then run_sql "$insertion"; else dsn=${admin_dsns[2]} run_sql "$insertion"; fi
dsn=${admin_dsns[1]} wait_until 15 is_sql_true "SELECT EXISTS (TABLE rates) OR sum(apply_error_count) > 0 FROM pg_stat_subscription_stats" ||
    fail_setup "the subscription neither applied the row nor failed within 15 s"
dsn=${admin_dsns[1]} is_sql_true "SELECT EXISTS (TABLE rates)" || { result="the apply worker failed"; accept_refusal; }
assert_sql "count of invoices with a rate" 2 "SELECT count(*) FROM invoices JOIN rates USING (year)"
