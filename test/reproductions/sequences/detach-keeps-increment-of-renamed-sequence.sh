#!/usr/bin/env bash
# Trigger: two attached shards have intervals of a sequence with INCREMENT 50, from 1 and from 1000000000. After a cutover and an abort,
# the sequence is renamed on each shard, and the operator runs `cluster detach`. WITHOUT_TRIGGER=1 omits the rename.
# Expected: detach restores the scheme (attach.md), as in 0.3.0. Actual: it succeeds and leaves INCREMENT 200.
# shellcheck disable=SC2154 # lib.sh assigns admin_dsns.
. "$(dirname "$0")/../lib.sh"
start_server 0; start_server 1
for index in 0 1; do dsn=${admin_dsns[index]} run_sql "SET ROLE web" "CREATE SEQUENCE numbers INCREMENT 50 START $((index ? 1000000000 : 1))"; done
attach_servers 0 1 <<<"CREATE TABLE jobs (id bigint DEFAULT nextval('numbers'), customer_id bigint, tenant_id bigint, PRIMARY KEY (customer_id, tenant_id, id))"
run_move --shards 2
assert_pgrekey reshard abort
for index in 0 1; do [[ ${WITHOUT_TRIGGER:-} ]] || dsn=${admin_dsns[index]} run_sql "ALTER SEQUENCE numbers RENAME TO job_numbers"; done
assert_pgrekey cluster detach --yes
for index in 0 1; do
    dsn=${admin_dsns[index]} assert_sql "increment of shard $index:" 50 "SELECT increment_by FROM pg_sequences WHERE schemaname = 'public'"
done
