# Functions for a cluster whose accounts exchange money on several shards, and that archives each shard's WAL in its own directory.
# shellcheck disable=SC2034,SC2154 # The variables are shared with lib.sh and the scripts.
archive=$work_directory/wal repository=$work_directory/backups
install -d -m 777 "$archive"
shard_archive="$archive/\$PGREKEY_SHARD"
archive_command="mkdir -p $shard_archive && test ! -f $shard_archive/%f && cp %p $shard_archive/%f.\$\$ && mv $shard_archive/%f.\$\$ $shard_archive/%f"
archive_flags=(--postgres-setting archive_mode=on --postgres-setting "archive_command=$archive_command")
restore_flags=(--from "$repository" --restore-command "cp $shard_archive/%f %p")
account_schema="CREATE TABLE accounts (customer_id bigint, tenant_id bigint, balance bigint NOT NULL, PRIMARY KEY (customer_id, tenant_id));
CREATE TABLE marks (customer_id bigint, tenant_id bigint, id bigserial PRIMARY KEY);"

create_accounts() { run_sql "INSERT INTO accounts VALUES $(seq -s , 40 | sed -E 's/[0-9]+/(&, &, 1000)/g')"; }
start_transfers() { # runs until stop_transfers; each transaction locks the lower account first
    cat >"$work_directory/transfer.sql" <<'SCRIPT'
\set payer random(1, 20)
\set payee random(21, 40)
BEGIN;
UPDATE accounts SET balance = balance - 1 WHERE customer_id = :payer AND tenant_id = :payer;
UPDATE accounts SET balance = balance + 1 WHERE customer_id = :payee AND tenant_id = :payee;
COMMIT;
SCRIPT
    "$POSTGRES_BIN/pgbench" --no-vacuum --client 4 --rate 200 --time 600 --max-tries 100 --file "$work_directory/transfer.sql" "$dsn" \
        &>"$work_directory/pgbench.log" &
    pgbench_pid=$!
    wait_until 20 is_sql_true "SELECT min(balance) < 999 FROM accounts" || fail_setup "no transfer: $(cat "$work_directory/pgbench.log")"
}
stop_transfers() { kill "$pgbench_pid" || report_fault "running transfers" "$(cat "$work_directory/pgbench.log")"; }
restore_local_cluster() { # [FLAGS...]
    run_pgrekey cluster down
    rm -r "$PGREKEY_DATA_DIR/nodes"
    timeout_seconds=180 assert_pgrekey cluster restore "${restore_flags[@]}" "$@"
}
assert_consistent_accounts() {
    wait_until 60 try_sql "SELECT count(*), sum(balance), min(balance) < 999 FROM accounts" || true
    assert_equal "the accounts" "40|40000|t" "$result"
    try_pgrekey cluster status || true
    [[ $result != *inconsistent* && $result != *"partial transaction"* ]] || report_fault "no partial transaction" "$result"
}
