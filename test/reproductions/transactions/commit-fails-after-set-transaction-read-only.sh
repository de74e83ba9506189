#!/usr/bin/env bash
# A transaction writes on two shards, runs SET TRANSACTION READ ONLY, and commits.
# Expected: the commit succeeds, as on PostgreSQL and on one shard. Actual: 25006, from the router's own INSERT of the commit decision.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/drivers.bash"
start_cluster <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY)"
rows="(1), (2)"
has_trigger || rows="(1)"
run_refusable_sql BEGIN "INSERT INTO accounts VALUES $rows" "SET TRANSACTION READ ONLY" COMMIT
