#!/usr/bin/env bash
# Trigger: a role without any privilege logs in to one shard, and calls pgrekey.record_commit.
# Expected: 42501, or no stored tag. Actual: the function does not check its caller, and stores a tag that fan-outs compare.
# WITHOUT_TRIGGER=1 omits the call.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); CREATE ROLE monitoring LOGIN PASSWORD '$verifier'"
dsn=$(get_primary_dsns current | head -n 1)
if has_trigger; then dsn=$(format_role_dsn monitoring "$dsn") try_sql "SELECT pgrekey.record_commit(0, '{0,1}', 15, 1)" || true; fi
assert_sql "count of tags" 0 "SELECT count(*) FROM pgrekey.commit_tag"
