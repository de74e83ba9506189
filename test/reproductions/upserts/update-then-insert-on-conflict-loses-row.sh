#!/usr/bin/env bash
# Trigger: between cuts, a transaction gives a row a new UUID and inserts another row with the former one, by ON CONFLICT DO NOTHING
# (or, with CONFLICT_ACTION, a conditional DO UPDATE). The INSERT conflicts with the follower row of the uncommitted UPDATE.
# Expected: one more row for each committed transaction; a transaction may fail with 40001.
# Actual: every transaction commits, and some INSERTs are skipped. WITHOUT_TRIGGER=1 omits the cuts.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
start_cluster <<'SQL'
CREATE TABLE links (customer_id bigint, tenant_id bigint, token uuid UNIQUE DEFAULT gen_random_uuid(), is_expired boolean DEFAULT false,
    PRIMARY KEY (customer_id, tenant_id));
INSERT INTO links SELECT n, n, md5(n::text)::uuid FROM generate_series(1, 40) n;
SQL
start_move
if has_trigger; then assert_pgrekey reshard cutover --percent 50; fi
expected_count=40
for id in {1..40}; do
    if try_sql BEGIN "UPDATE links SET token = gen_random_uuid() WHERE customer_id = $id AND tenant_id = $id" \
        "INSERT INTO links VALUES ($id, $((id + 100)), md5('$id')::uuid) ON CONFLICT (token) ${CONFLICT_ACTION:-DO NOTHING}" COMMIT; then
        expected_count=$((expected_count + 1))
    else
        [[ $result == 'ERROR 40001'* ]] || is_sql_refusal || report_fault "success or 40001" "$result"
    fi
done
assert_sql "row count" "$expected_count" "SELECT count(*) FROM links"
