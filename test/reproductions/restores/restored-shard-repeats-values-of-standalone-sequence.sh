#!/usr/bin/env bash
# Trigger: the application calls SELECT nextval and then inserts the value, as Hibernate does, so no column's default names the sequence.
# The shard that issued the values is restored without its last segment. The rows are on the other shard, which loses nothing.
# WITHOUT_TRIGGER=1 makes the sequence the default of the column, and gives that column its own index.
# Expected: new numbers. Actual: the repair skips that sequence, the shard is `healthy`, and new invoices get the numbers of stored ones.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
insert_invoices() { # CUSTOMER_ID COUNT
    local index
    for ((index = 0; index < $2; index++)); do run_sql "SELECT nextval('invoice_number')"; run_sql "INSERT INTO invoices VALUES ($1, $result)"; done
}
read_last_value() { dsn=$(get_shard_dsn "$1") run_sql "SELECT last_value, is_called FROM invoice_number"; } # SHARD
start_cluster "${archive_flags[@]}" <<<"CREATE SEQUENCE invoice_number;
    CREATE TABLE invoices (customer_id bigint, number bigint ${WITHOUT_TRIGGER:+DEFAULT nextval('invoice_number')}, PRIMARY KEY (customer_id, number));
    ${WITHOUT_TRIGGER:+CREATE INDEX ON invoices (number)}"
shard=shard1_000 intact_shard=shard1_001
read_last_value $shard; first_value=$result
run_sql "INSERT INTO invoices VALUES (1, -1), (2, -2)" "SELECT nextval('invoice_number')"
read_last_value $shard
[[ $result != "$first_value" ]] || shard=shard1_001 intact_shard=shard1_000
dsn=$(get_shard_dsn $intact_shard) run_sql "SELECT customer_id FROM invoices"; intact_customer_id=$result
take_base_backup $shard
archive_wal $shard
insert_invoices "$intact_customer_id" 50 # PostgreSQL logs 32 values in advance.
restore_without_later_wal $shard
timeout_seconds=5 wait_until 30 try_sql "SELECT count(*) FROM invoices" || report_fault "an answer" "$result"
insert_invoices $((3 - intact_customer_id)) 10
assert_sql "the count of repeated numbers" 0 "SELECT count(*) - count(DISTINCT number) FROM invoices"
