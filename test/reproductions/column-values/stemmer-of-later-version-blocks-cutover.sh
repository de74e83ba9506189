#!/usr/bin/env bash
# Needs version 15 in OLD_POSTGRES_BIN and version 18 in POSTGRES_BIN.
# Trigger: a move from version 15 to 18 of a table with a stored to_tsvector('english', ...) column, in which a row has the word "added".
# Each layout computes the column itself, and the stem is 'ad' on version 15 and 'add' on version 18.
# Expected: the plan refuses the column, or `reshard cutover` finishes, at the latest after a `resync`.
# Actual: the plan accepts. After the whole copy, every verification reports that the row differs, and `resync` does not change that.
. "$(dirname "$0")/../lib.sh"
POSTGRES_BIN=${OLD_POSTGRES_BIN:-/usr/lib/postgresql/15/bin} start_server 0
attach_servers 0 <<<"CREATE TABLE notes (customer_id bigint, tenant_id bigint, id bigint, body text,
    words tsvector GENERATED ALWAYS AS (to_tsvector('english', body)) STORED, PRIMARY KEY (customer_id, tenant_id, id))"
body='Late fee added'
[[ ${WITHOUT_TRIGGER:-} ]] && body='Late fee charged'
run_sql "INSERT INTO notes VALUES (1, 1, 1, 'Invoice sent'), (1, 1, 2, '$body')"
start_move --shards 1
if ! try_pgrekey reshard cutover; then
    assert_pgrekey reshard resync
    assert_pgrekey reshard cutover
fi
assert_sql body "$body" "SELECT body FROM notes WHERE tenant_id = 1 AND id = 2"
