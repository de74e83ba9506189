#!/usr/bin/env bash
# Trigger: after a cut of all ranges, one of two attached targets fails over to an asynchronous standby that lacks that cut.
# A trigger counts rows without comparing the new key.
# Expected: all ranges return to the old layout. Actual: only that target's do, so the trigger can read follower rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/standbys.bash"
start_server 0; start_server 1 wal_keep_size=48MB; start_standby 2 1; start_server 3
attach_servers 0 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, number int, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO invoices SELECT n, n, 1 FROM generate_series(1, 20) n;
CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN SELECT count(*) + 1 INTO NEW.number FROM invoices WHERE customer_id = NEW.customer_id; RETURN NEW; END';
CREATE TRIGGER set_number BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_number();
SQL
start_move --target "$(format_shard_dsn 1 2)" --target "${mover_dsns[3]}" --assume-colocated set_number "${attach_flags[@]}"
dsn=${admin_dsns[1]} wait_until 20 is_sql_true \
    "SELECT replay_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication WHERE application_name = 'server2'" || fail_setup "server 2 lags"
stop_server 2 fast
assert_pgrekey reshard cutover
stop_server 1 immediate
start_stopped_server 2
dsn=${admin_dsns[2]} run_sql "SELECT pg_promote()"
wait_until 60 is_move_status '.moved_range_count == 0' ||
    report_fault "no moved range" "$(get_move_status '"\(.moved_range_count); blocked reason: \(.blocked_reason); \(.request)"')"
for id in {1..20}; do run_sql BEGIN "DELETE FROM invoices WHERE tenant_id = $id" "INSERT INTO invoices VALUES ($id, $((id + 100)))" COMMIT; done
assert_sql "number|invoice_count" "1|20" "SELECT number, count(*) FROM invoices GROUP BY 1"
