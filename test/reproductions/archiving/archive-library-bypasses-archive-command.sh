#!/usr/bin/env bash
# Trigger: the configuration sets archive_library, whose segments no agent can archive after a failover. Then ALTER SYSTEM overrides a configured command.
# Expected: `cluster up` refuses the first, and the agent resets the second. Actual: both take effect.
# shellcheck disable=SC2154 # restore.bash assigns archive_flags.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/restore.bash"
! try_pgrekey cluster up --shards 1 --key customer_id --replicas 1 --routers 1 --port "$(find_free_port)" \
    --postgres-setting archive_mode=on --postgres-setting archive_library=basic_archive && [[ $result == *'set archive_command instead'* ]] ||
    report_fault "an error that names archive_command" "$result"
start_cluster --shards 1 "${archive_flags[@]}" <<<"CREATE TABLE invoices (customer_id bigint PRIMARY KEY)"
dsn=$(get_shard_dsn shard1_000)
run_sql "ALTER SYSTEM SET archive_library = 'basic_archive'" "ALTER SYSTEM SET archive_command = ''"
wait_until 20 is_sql_true "SELECT count(*) = 0 FROM pg_file_settings WHERE name LIKE 'archive%' AND sourcefile LIKE '%auto.conf'" ||
    report_fault "no archive setting of ALTER SYSTEM" "$result"
archive_wal shard1_000
