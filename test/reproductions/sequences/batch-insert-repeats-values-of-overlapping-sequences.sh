#!/usr/bin/env bash
# Trigger: each attached shard has its own bigserial from 1, which PRIMARY KEY (customer_id, id) permits, and `attach` accepts.
# Clients insert single rows, and batches with RETURNING whose rows belong to both shards. No client supplies an id.
# Expected: no error, because no shard's sequence issues a value twice.
# Actual: the router stores values that it drew on one shard on the other, whose sequence issues them too, so inserts fail with 23505.
# WITHOUT_TRIGGER=1 omits RETURNING.
. "$(dirname "$0")/../lib.sh"
returning='RETURNING id'; [[ ! ${WITHOUT_TRIGGER:-} ]] || returning=''
start_server 0; start_server 1
attach_servers 0 1 <<<"CREATE TABLE invoices (id bigserial, customer_id bigint NOT NULL ${CONSTRAINT-, PRIMARY KEY (customer_id, id)});
    SELECT setval('invoices_id_seq', 100)"
insert_rows() { # VALUES
    for _ in {1..200}; do echo "INSERT INTO invoices (customer_id) VALUES $1 $returning;"; done |
        "${psql_command[@]}" "$dsn" >/dev/null 2>>"$work_directory/errors"
}
pids=()
for values in '(1), (2), (1), (2)' '(1), (2), (1), (2)' '(1)' '(2)'; do insert_rows "$values" & pids+=($!); done
wait "${pids[@]}"
assert_equal "the count of failed inserts" 0 "$(grep -c ERROR "$work_directory/errors")$(grep -m 1 ERROR "$work_directory/errors" | sed 's/^/, such as /')"
assert_sql "the count of repeated ids of one customer" 0 "SELECT count(*) - count(DISTINCT (customer_id, id)) FROM invoices"
try_sql "INSERT INTO invoices (customer_id) VALUES (1), (2), (1), (2) ORDER BY 1 RETURNING id" || true
[[ $result == 'ERROR 0A000'* ]] || report_fault "SQLSTATE 0A000 for a sorted batch" "$result"
