#!/usr/bin/env bash
# Trigger: one INSERT ... SELECT ... ORDER BY ... RETURNING id has rows for two shards. SQLAlchemy 2 sends this statement for
# every flush of several new objects with a serial or identity key. It sorts the returned keys, and gives the n-th key to the n-th object,
# because PostgreSQL computes the default after the sort, and one session's values ascend, also with CACHE.
# Expected: the keys ascend in the order of the source rows, or a refusal. Each line then belongs to its own invoice.
# Actual: each shard generates its own keys, so the client gives its objects each other's keys, and stores lines under other invoices.
# WITHOUT_TRIGGER=1 gives all invoices one customer.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, number text NOT NULL);
CREATE TABLE invoice_lines (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, invoice_id bigint NOT NULL, invoice_number text NOT NULL);
SQL
customer_ids=(1 1 1 2 2 2)
[[ ! ${WITHOUT_TRIGGER:-} ]] || customer_ids=(1 1 1 1 1 1)
rows=()
for index in "${!customer_ids[@]}"; do rows+=("(${customer_ids[index]}, 'A-$index', $index)"); done
run_refusable_sql "INSERT INTO invoices (customer_id, number) SELECT p0::BIGINT, p1::VARCHAR FROM (VALUES $(IFS=,; echo "${rows[*]}"))
    AS imp_sen(p0, p1, sen_counter) ORDER BY sen_counter RETURNING invoices.id, invoices.id AS id__1"
mapfile -t sorted_ids < <(tr ' ' '\n' <<<"$result" | cut -d '|' -f 2 | sort -n)
for index in "${!customer_ids[@]}"; do
    run_sql "INSERT INTO invoice_lines (customer_id, invoice_id, invoice_number) VALUES (${customer_ids[index]}, ${sorted_ids[index]}, 'A-$index')"
done
assert_sql "count of lines that belong to another invoice" 0 \
    "SELECT count(*) FROM invoice_lines JOIN invoices ON invoices.id = invoice_id WHERE number <> invoice_number"
