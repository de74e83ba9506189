#!/usr/bin/env bash
# Trigger: with log_error_verbosity = verbose, a transaction with 70 savepoints is open during a checkpoint, and every instance of the shard is killed.
# Expected: the shard elects a primary and returns the acknowledged row. Actual: it never has a primary again, because the agent
# searches the log for "LOG:  consistent recovery state reached", and this setting prints a SQLSTATE after "LOG:".
# WITHOUT_TRIGGER=1 uses log_error_verbosity = default.
# shellcheck disable=SC2154 # lib.sh assigns result.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/subtransactions.bash"
verbosity=verbose; [[ ! ${WITHOUT_TRIGGER:-} ]] || verbosity=default
flags=(--postgres-setting "log_error_verbosity=$verbosity")
[[ ! ${IS_COLLECTED:-} || ${WITHOUT_TRIGGER:-} ]] || flags=(--postgres-setting logging_collector=on --postgres-setting "log_destination=${LOG_DESTINATION:-csvlog}")
if [[ ${HAS_EXTERNAL_LOG_DIRECTORY:-} ]]; then
    install -d -m 777 "$work_directory/collected_logs"
    flags+=(--postgres-setting "log_directory=$work_directory/collected_logs" --postgres-setting log_min_messages=fatal)
fi
start_cluster --shards 1 --replicas 3 "${flags[@]}" <<<"CREATE TABLE orders (customer_id bigint, id bigint)"
run_sql "INSERT INTO orders VALUES (1, 0)"
open_transaction_over_checkpoint 70
mapfile -t agent_pids < <(get_cluster_status '.agents[].pid')
mapfile -t postmaster_pids < <(get_cluster_status '.shards[0].replicas[].pid')
kill -STOP "${agent_pids[@]}" "${postmaster_pids[@]}"
mapfile -t backend_pids < <(for pid in "${postmaster_pids[@]}"; do pgrep -P "$pid"; done)
kill -KILL "${backend_pids[@]}" "${postmaster_pids[@]}" "${agent_pids[@]}" || true # The supervisor restarts the agents.
timeout_seconds=12 wait_until 40 try_sql "SELECT count(*) FROM orders" || report_fault "a primary within 40 s of the restart" "$(describe_shard)"
assert_equal "row count" 1 "$result"
if [[ ${HAS_EXTERNAL_LOG_DIRECTORY:-} ]]; then
    dsn=$(get_primary_dsns current) wait_until 10 is_sql_true "SELECT current_setting('log_min_messages') = 'fatal'
        AND starts_with(pg_current_logfile(), '$work_directory/collected_logs')" || report_fault "the configured log settings" "$result"
fi
