#!/usr/bin/env bash
# Trigger: a reference table of 1,000 rows has a unique column sort_order. The application renumbers it after the shard's last archived
# segment, and the shard is then restored by operations.md#backups. WITHOUT_TRIGGER=1 gives the rows values that no row had before.
# Expected: the shard serves the new values. Actual: it stays `repairing`, and each attempt fails with 23505, because the repair
# replaces 256 keys in each transaction, and a new row needs the value of an old row of a later batch.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
offset=1
[[ ! ${WITHOUT_TRIGGER:-} ]] || offset=5000
start_cluster --reference-table tax_codes "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY);
    CREATE TABLE tax_codes (id integer PRIMARY KEY, sort_order integer NOT NULL UNIQUE);
    INSERT INTO tax_codes SELECT n, n FROM generate_series(1, 1000) n"
run_sql "INSERT INTO invoices VALUES (1), (2)"
take_base_backup shard1_001
archive_wal shard1_001
run_sql BEGIN "UPDATE tax_codes SET sort_order = -sort_order" "UPDATE tax_codes SET sort_order = $offset - sort_order" COMMIT
restore_without_later_wal shard1_001
timeout_seconds=5 wait_until 45 try_sql "SELECT customer_id, min(sort_order) FROM invoices, tax_codes GROUP BY 1 ORDER BY 1" ||
    report_fault "an answer within 45 s of the restore" "$(get_cluster_status '[.health.notices[] | select(.is_outage).text] | join("; ")')"
assert_equal "the rows" "1|$((offset + 1)) 2|$((offset + 1))" "$result"
