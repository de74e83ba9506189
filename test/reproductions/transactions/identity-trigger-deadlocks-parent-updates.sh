#!/usr/bin/env bash
# Trigger: during a move, two transactions each insert a line of one invoice, and then update the invoice as an ORM does, with its unchanged
# unique columns in the SET list. For any BEFORE UPDATE row trigger, such as "~pgrekey_log_identity", PostgreSQL chooses the row lock from
# the assigned columns instead of the changed values. That is FOR UPDATE, which conflicts with the FOR KEY SHARE of the foreign key.
# Expected: both commit in every phase, and an update that changes such a column has PostgreSQL's result. Actual: one fails with a deadlock.
# WITHOUT_TRIGGER=1 starts no move.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (customer_id bigint, tenant_id bigint, id bigint, number varchar(3), code char(2), total int,
    PRIMARY KEY (tenant_id, id), UNIQUE (tenant_id, number), UNIQUE (tenant_id, code));
CREATE TABLE invoice_lines (customer_id bigint, tenant_id bigint, invoice_id bigint, id bigserial,
    PRIMARY KEY (tenant_id, id), FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
INSERT INTO invoices VALUES (1, 1, 1, 'A-1', 'aa', 0), (1, 1, 2, 'A-2', 'bb', 0);
SQL
invoice="WHERE customer_id = 1 AND tenant_id = 1 AND id = 1"
assert_concurrent_updates() { # BEGIN_SQL UPDATE_SQL
    for client_index in 1 2; do query_client "$client_index" "$1; INSERT INTO invoice_lines VALUES (1, 1, 1)"; done
    for client_index in 1 2; do send_query "$client_index" "$2"$'\nCOMMIT'; done
    for client_index in 1 2; do
        read_result "$client_index"
        [[ $result != *ERROR* ]] || report_fault "both transactions to commit" "${result%% DETAIL*} for $2"
    done
}
assert_updates() {
    assert_concurrent_updates BEGIN "UPDATE invoices SET number = 'A-1', total = total + 10 $invoice;"
    assert_concurrent_updates BEGIN "UPDATE invoices AS i SET tenant_id = 1, id = i.id, code = 'aa', total = total + 1 WHERE customer_id = 1 AND id = 1;"
    assert_concurrent_updates BEGIN "UPDATE invoices SET number = 'A-1' $invoice;"
    local update="UPDATE invoices SET number = 'A-1', total = total + 100 $invoice RETURNING *"
    assert_concurrent_updates BEGIN "WITH updated AS ($update) SELECT count(*) FROM updated;"
    assert_concurrent_updates BEGIN "WITH line AS (INSERT INTO invoice_lines VALUES (1, 1, 1)) $update;"
    assert_sql total 422 "SELECT total FROM invoices $invoice"
    assert_sql "the changed value and the deleted lines of one attempt" "C-1|1 A-1" BEGIN "INSERT INTO invoice_lines VALUES (1, 1, 2)" \
        "WITH deleted AS (DELETE FROM invoice_lines WHERE customer_id = 1 AND tenant_id = 1 AND invoice_id = 2 RETURNING id),
            updated AS (UPDATE invoices SET number = 'C-1' $invoice RETURNING number)
        SELECT number, line_count FROM (SELECT count(*) FROM deleted) AS counted (line_count), updated" \
        COMMIT "WITH updated AS ($update) SELECT number FROM updated"
    for level in "READ COMMITTED" "REPEATABLE READ"; do
        assert_sql "the changed values at $level" "B-1|1 A-1|0" "BEGIN ISOLATION LEVEL $level" "UPDATE invoices SET total = 0 $invoice" \
            "UPDATE invoices SET number = 'B-1', total = total + 1 $invoice RETURNING number, total" COMMIT \
            "UPDATE invoices SET number = 'A-1', total = total - 1 $invoice RETURNING number, total"
    done
    assert_sqlstate_or_refusal "a number that is too long" 22001 "UPDATE invoices SET number = 'A-1x', total = 5 $invoice"
    assert_sqlstate_or_refusal "a duplicate number" 23505 "UPDATE invoices SET number = 'A-2', total = 5 $invoice"
    printf '%s\n' 'BEGIN;' 'INSERT INTO invoice_lines VALUES (1, 1, 1);' "UPDATE invoices SET number = :number, total = :total $invoice;" 'COMMIT;' |
        "$POSTGRES_BIN/pgbench" -n -M prepared -c 2 -t 5 -D number=A-1 -D total=0 -f - "$dsn" &>"$work_directory/output" || true
    grep -q 'processed: 10/10' "$work_directory/output" || report_fault "10 commits with parameters" "$(<"$work_directory/output")"
}
open_client 1 "$dsn"; open_client 2 "$dsn"
assert_updates
[[ ! ${WITHOUT_TRIGGER:-} ]] || exit 0
start_move
assert_updates
for percent in 50 100; do
    assert_pgrekey reshard cutover --percent $percent
    assert_updates
done
