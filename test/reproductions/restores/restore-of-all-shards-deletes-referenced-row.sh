#!/usr/bin/env bash
# Trigger: both shards are restored by operations.md#backups. The archive of the second ends one segment later, as archive_timeout permits.
# That segment has a new currency and an invoice that refers to it. WITHOUT_TRIGGER=1 archives the segment of the first shard too.
# Expected: the invoice keeps its currency, or the status names the foreign key. Actual: the repair deletes the only copy of the
# currency without checking the foreign key. The invoice drops out of joins, and the xmin in the status belongs to no row.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
start_cluster --reference-table currencies "${archive_flags[@]}" <<<"CREATE TABLE currencies (code text PRIMARY KEY);
    CREATE TABLE invoices (customer_id bigint PRIMARY KEY, currency text NOT NULL REFERENCES currencies); INSERT INTO currencies VALUES ('EUR')"
run_sql "INSERT INTO invoices VALUES (1, 'EUR'), (2, 'EUR')"
dsn=$(get_shard_dsn shard1_001) run_sql "SELECT customer_id FROM invoices"; customer_id=$result
for shard in shard1_000 shard1_001; do backup=${backup%/*}/$shard take_base_backup $shard; archive_wal $shard; done
run_sql "INSERT INTO currencies VALUES ('CHF')" "UPDATE invoices SET currency = 'CHF' WHERE customer_id = $customer_id"
archive_wal shard1_001
[[ ! ${WITHOUT_TRIGGER:-} ]] || archive_wal shard1_000

mapfile -t data_directories < <(get_cluster_status '.shards[].replicas[0].data_directory')
for pid in $(get_cluster_status '.agents[].pid'); do suspend_process "$pid"; done
for index in 0 1; do
    run_server_program pg_ctl stop -m immediate -D "${data_directories[index]}" >/dev/null
    rm -rf "${data_directories[index]}"
    backup=${backup%/*}/shard1_00$index
    recover_backup; mv "$backup" "${data_directories[index]}"
done
resume_processes
is_repaired() { [[ $(get_cluster_status '.health.shards | length == 2 and all(.state | test("healthy|inconsistent"))') == true ]]; }
is_foreign_key_named() { try_pgrekey cluster status; [[ $result == *invoices_currency_fkey* ]]; }
timeout_seconds=5 wait_until 40 try_sql "SELECT count(*) FROM invoices" && wait_until 10 is_repaired ||
    { is_foreign_key_named && exit_with 0 "the status names the foreign key"; report_fault "an answer" "$result"; }
! is_foreign_key_named || exit_with 0 "the status names the foreign key"
assert_sql "the invoices without a currency:" 0 "SELECT count(*) FROM invoices LEFT JOIN currencies ON code = currency WHERE code IS NULL"
