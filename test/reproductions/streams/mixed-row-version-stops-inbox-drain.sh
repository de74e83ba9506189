#!/usr/bin/env bash
# Trigger: before its chunk is read, a row is updated twice: first a small column, and 20 MB of other changes later its format and its
# out-of-line body. The drain applies the first update, which omits the unchanged body, to the newer copy. That yields a row version that
# never existed (format 'json' with an XML body), on which an index expression fails. Every committed version is valid.
# Promise: guarantee 8 (a move finishes without an operator). EXPRESSION=generated uses a generated column instead of the index.
# Expected: the copy finishes. Actual: the applier repeats the same inbox batch forever, and the phase stays "copying".
. "$(dirname "$0")/../lib.sh"
definition="CREATE INDEX ON documents ((body::jsonb ->> 'number')) WHERE format = 'json'"
[[ ${EXPRESSION:-} == generated ]] &&
    definition="ALTER TABLE documents ADD number text GENERATED ALWAYS AS (CASE format WHEN 'json' THEN body::jsonb ->> 'number' END) STORED"
start_cluster --shards 1 <<SQL
CREATE TABLE audit_events (customer_id bigint, tenant_id bigint, id bigint, detail text, PRIMARY KEY (customer_id, tenant_id, id));
CREATE TABLE documents (customer_id bigint, tenant_id bigint, status text, format text, body text, PRIMARY KEY (customer_id, tenant_id));
$definition;
SQL
insert_events() { run_sql "INSERT INTO audit_events SELECT 1, 1, n, repeat('x', 1000) FROM generate_series($1, $2) n"; } # FIRST_ID LAST_ID
content=$(for index in {1..64}; do sha512sum <<<"$index"; done | tr -dc '0-9a-f') # Incompressible, so the body is stored out of line.
insert_events 1 10000
run_sql "INSERT INTO documents VALUES (1, 1, 'draft', 'json', '{\"number\": \"A-1\", \"content\": \"$content\"}')"

# The throttle stands for a long copy: audit_events is copied first.
run_pgrekey reshard throttle --min-rate 200kB --max-rate 200kB
run_refusable_pgrekey reshard start --key tenant_id --shards 2
wait_until 40 is_move_status '.copied_bytes > 0' || fail_setup "the copy did not begin within 40 s"
[[ ${WITHOUT_TRIGGER:-} ]] || run_sql "UPDATE documents SET status = 'sent' WHERE customer_id = 1"
insert_events 10001 30000
run_sql "UPDATE documents SET status = 'sent', format = 'xml', body = '<invoice>$content</invoice>' WHERE customer_id = 1"
is_move_status '.copied_bytes < 8000000' || fail_setup "the copy reached table documents before its updates"
run_pgrekey reshard throttle --min-rate unlimited --max-rate unlimited

wait_until 40 is_move_status '.phase == "streaming"' ||
    report_fault "phase streaming within 40 s" "$(get_move_status '"phase \(.phase), blocked_reason \"\(.blocked_reason)\""')"
assert_pgrekey reshard cutover
assert_sql "the row" "sent|xml|<invoice>" "SELECT status, format, left(body, 9) FROM documents WHERE tenant_id = 1"
