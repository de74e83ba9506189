#!/usr/bin/env bash
# Trigger: `--source-shards` replaces one of two attached shards of PostgreSQL 15 by a target of a later version, which `plan` accepts.
# WITHOUT_TRIGGER=1 gives the target version 15 too.
# Expected: `plan` refuses that, or migrations and the move of the second shard work afterwards. Actual: the versions print equal
# definitions differently, so CREATE VIEW and every later move are refused.
. "$(dirname "$0")/../lib.sh"
timeout_seconds=120 old_bin=${POSTGRES_BIN_15:-/usr/lib/postgresql/15/bin} failures=''
[[ -x $old_bin/initdb && ! $old_bin/postgres -ef $POSTGRES_BIN/postgres ]] || fail_setup "POSTGRES_BIN_15 must name version 15, and POSTGRES_BIN a later one"
target_bin=$POSTGRES_BIN
[[ ! ${WITHOUT_TRIGGER:-} ]] || target_bin=$old_bin
for index in 0 1; do POSTGRES_BIN=$old_bin start_server "$index"; done
for index in 2 3; do POSTGRES_BIN=$target_bin start_server "$index"; done
attach_servers 0 1 <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY, total bigint);
    CREATE VIEW large_invoices AS SELECT * FROM invoices WHERE total > 100"
run_refusable_pgrekey reshard run --source-shards shard1_000 --target "${mover_dsns[2]}" --allow-asynchronous-failover
run_pgrekey reshard retire --yes
try_sql "INSERT INTO invoices VALUES (1, 1), (2, 2)" || failures+="$result; "
try_sql "CREATE VIEW all_invoices AS SELECT * FROM invoices" || failures+="$result; "
try_pgrekey reshard plan --source-shards shard1_001 --target "${mover_dsns[3]}" --allow-asynchronous-failover || failures+=$result
[[ ! $failures ]] || report_fault "a write, a migration and a plan" "$failures"
