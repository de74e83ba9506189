#!/usr/bin/env bash
# Trigger: pg_restore sets a bigserial's sequence with setval through a router. The archive has no table data, which excludes the fault of COPY.
# Expected: the restore succeeds, and every shard then generates IDs above 5000. Actual: setval is refused with 0A000.
# WITHOUT_TRIGGER=1 restores only the schema, and advances the sequence by inserting ID 5000.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/adoption.bash"
archive_path=$work_directory/invoices.dump
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL)" "SELECT setval('invoices_id_seq', 5000)"
"$POSTGRES_BIN/pg_dump" --format custom --no-acl --exclude-table-data invoices --file "$archive_path" "${admin_dsns[0]}"
start_cluster <<<"CREATE TABLE customers (customer_id bigint PRIMARY KEY)"
restore_flags=(); has_trigger || restore_flags=(--schema-only)
assert_program_success pg_restore --no-owner --exit-on-error "${restore_flags[@]}" --dbname "$dsn" "$archive_path"
has_trigger || run_sql "INSERT INTO invoices VALUES (5000, 1)"
assert_sql "count of distinct IDs above 5000" 2 "INSERT INTO invoices (customer_id) VALUES ("{1,2}")" "SELECT count(DISTINCT id) FROM invoices WHERE id > 5000"
