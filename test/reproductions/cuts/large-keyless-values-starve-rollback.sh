#!/usr/bin/env bash
# Trigger: a table without a primary key has 10,000 jsonb documents of one tenant, of 10 KB each. After a cutover, one client
# deletes the 40 newest ones twice a second. The operator runs `reshard rollback`.
# Expected: every range moves back, as with deletes of 5 rows.
# Actual: no range moves. For each batch of 32 or more rows the applier converts all of the tenant's documents to text
# to hash them, although the integer column excludes them, so the stream lags by seconds.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/cuts.bash"

start_cluster --shards 1 <<SQL
CREATE TABLE documents (customer_id bigint, tenant_id bigint, document_id int, body jsonb);
CREATE INDEX ON documents (customer_id, tenant_id);
INSERT INTO documents SELECT 1, 1, id, (SELECT jsonb_agg(element % 10) FROM generate_series(1, 3300) element) FROM generate_series(1, 10000) id;
SQL
timeout_seconds=120 run_move --shards 1
row_count=40
[[ ! ${WITHOUT_TRIGGER:-} ]] || row_count=5
is_tenant='customer_id = 1 AND tenant_id = 1'
start_load 1 "DELETE FROM documents WHERE $is_tenant AND document_id > (SELECT max(document_id) - $row_count FROM documents WHERE $is_tenant);" \
    '\sleep 500 ms'
assert_ranges_move_back rollback
