#!/usr/bin/env bash
# Trigger: several backends have cached values of a sequence. A transaction writes a row, calls setval, and rolls back.
# Expected: sessions that start afterwards get values above that of setval, as on one server. Actual: they get the cached values.
# WITHOUT_TRIGGER=1 commits.
. "$(dirname "$0")/../lib.sh"
transaction_end=ROLLBACK insert_sql="INSERT INTO invoices (customer_id) VALUES (1) RETURNING id"
[[ ! ${WITHOUT_TRIGGER:-} ]] || transaction_end=COMMIT
insert_on_separate_backends() { # CLIENT_NAME...; sets lowest_id
    local name ids=()
    for name; do open_client "$name" "$dsn"; query_client "$name" "BEGIN; $insert_sql"; ids+=("$result"); done
    for name; do query_client "$name" COMMIT; done
    lowest_id=$(printf '%s\n' "${ids[@]}" | sort -n | sed -n 1p)
}
start_cluster <<<"CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL); ALTER SEQUENCE invoices_id_seq CACHE 100"
insert_on_separate_backends earlier{1..4}
run_refusable_sql BEGIN "$insert_sql" "SELECT setval('invoices_id_seq', 5000000)" "$transaction_end"
insert_on_separate_backends later{1..4}
((lowest_id > 5000000)) || report_fault "IDs above 5000000" "$lowest_id"
