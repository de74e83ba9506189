#!/usr/bin/env bash
# Trigger: an attached shard with a lookup index fails over to an asynchronous standby that lacks the last entries.
# A synchronous failover of the other shard precedes it, and must keep the index in use.
# Expected: every row that the intact shard stores is found by its customer_id.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1; start_server 2; start_standby 3 1; start_standby 4 2
set_synchronous_standbys server4 2; set_synchronous_standbys server2 4; wait_for_synchronous_standby 2
attach_servers 0 <<<"CREATE TABLE invoices (customer_id bigint, tenant_id bigint, number integer, PRIMARY KEY (customer_id, tenant_id, number));
    INSERT INTO invoices SELECT n, n, 0 FROM generate_series(1001, 1100) AS n"
run_move --target "$(format_shard_dsn 1 3)" --target "$(format_shard_dsn 2 4)" "${attach_flags[@]}"
run_pgrekey reshard retire --yes
dsn=${admin_dsns[2]} run_sql "SELECT min(tenant_id) FROM invoices"; tenant_id=$result
count_found_rows() {
    found_count=0
    for customer_id in {1..20}; do
        if try_sql "SELECT count(*) FROM invoices WHERE customer_id = $customer_id"; then found_count=$((found_count + result)); fi
    done
}
wait_for_row_count() { wait_until 20 is_sql_true "SELECT count(*) = $1 FROM invoices" || fail_setup "the router does not serve $1 rows: $result"; }

# A synchronous failover keeps the index, so some lookups do not reach the first shard.
run_sql "INSERT INTO invoices SELECT n, $tenant_id, 1 FROM generate_series(1, 10) AS n"
switch_over 2 4; wait_for_row_count 110
stop_server 3 fast
dsn=${admin_dsns[1]} run_sql "REVOKE SELECT ON invoices FROM web"
count_found_rows
assert_equal "count of rows that are found without a read of the first shard's table" 10 "$found_count"
dsn=${admin_dsns[1]} run_sql "GRANT SELECT ON invoices TO web"

run_sql "INSERT INTO invoices SELECT n, $tenant_id, 1 FROM generate_series(11, 20) AS n"
stop_server 1 immediate; start_stopped_server 3
dsn=${admin_dsns[3]} run_sql "SELECT pg_promote()"
wait_for_row_count 120
count_found_rows
assert_equal "count of the intact shard's rows that are found by customer_id" 20 "$found_count"
