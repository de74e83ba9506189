#!/usr/bin/env bash
# Trigger: an operator, a cast, an overload or a domain is created or changed directly on each attached shard, and a prepared statement follows at once.
# Expected: PostgreSQL's answer or a refusal. Actual: the answer of the earlier definition, or one from a single shard's rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/typecode.bash"
start_server 0; start_server 1
attach_servers 0 1 <<<"$type_code_schema"
shard_dsns=("${admin_dsns[@]}") owner=web
check_type_code
