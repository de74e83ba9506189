#!/usr/bin/env bash
# Trigger: an invoice and then its currency are deleted after the shard's last archived segment, and that shard is restored.
# Expected: the invoice keeps its currency, or the status names the foreign key. Actual: the repair deletes the currency unchecked.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
start_cluster --reference-table currencies "${archive_flags[@]}" <<<"CREATE TABLE currencies (code text PRIMARY KEY);
    CREATE TABLE invoices (customer_id bigint PRIMARY KEY, currency text NOT NULL REFERENCES currencies); INSERT INTO currencies VALUES ('DEM')"
run_sql "INSERT INTO invoices VALUES (1, 'DEM'), (2, 'DEM')"
take_base_backup shard1_001
archive_wal shard1_001
run_sql "DELETE FROM invoices" "DELETE FROM currencies"
restore_without_later_wal shard1_001
timeout_seconds=5 wait_until 40 is_sql_true "SELECT count(*) = 1 FROM invoices" || true
try_pgrekey cluster status
[[ $result != *invoices_currency_fkey* ]] || exit_with 0 "the status names the foreign key"
assert_sql "the invoices without a currency:" 0 "SELECT count(*) FROM invoices LEFT JOIN currencies ON code = currency WHERE code IS NULL"
