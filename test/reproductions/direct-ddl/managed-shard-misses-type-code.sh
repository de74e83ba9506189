#!/usr/bin/env bash
# Trigger: a superuser creates or changes an operator, a cast, an overload or a domain directly on each shard, and a prepared statement follows at once.
# Expected: PostgreSQL's answer or a refusal. Actual: the answer of the earlier definition, or one from a single shard's rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/typecode.bash"
start_cluster <<<"$type_code_schema"
mapfile -t shard_dsns < <(get_primary_dsns current)
owner=NONE
check_type_code
