#!/usr/bin/env bash
# Trigger: during a move, several clients send the same INSERT ... ON CONFLICT (primary key) DO UPDATE at once. The move has added a second
# unique index (primary key plus both shard keys), which is not an arbiter of that statement.
# Expected: every upsert succeeds, as before the move. Actual: 23505 on the index pgrekey_identity_*.
. "$(dirname "$0")/../lib.sh"
start_cluster <<'SQL'
CREATE TABLE events (customer_id bigint, id bigserial, tenant_id bigint NOT NULL, delivery_count integer, PRIMARY KEY (customer_id, id));
SQL
[[ ${WITHOUT_TRIGGER:-} ]] || start_move
first_error=$("${PYTHON:-/usr/bin/python3}" "$(dirname "$0")/../support/concurrent_upserts.py" "$dsn" 30)
assert_equal "unique violation:" none "$first_error"
