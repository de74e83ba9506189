#!/usr/bin/env bash
# Trigger: a backup role with pg_read_all_data and BYPASSRLS logs in to a shard. It reads each stored secret and verifier,
# and derives from it the proof that authorizes a router's row move.
# Expected: 42501, because the role cannot write on one server. Actual: the shard accepts a proof.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/roles.bash"
start_cluster <<<"CREATE TABLE orders (customer_id bigint PRIMARY KEY); CREATE ROLE backup LOGIN BYPASSRLS PASSWORD '$verifier' IN ROLE pg_read_all_data"
assert_sql "the key after a router's row move" 2 "INSERT INTO orders VALUES (1)" "UPDATE orders SET customer_id = 2 RETURNING customer_id"
dsn=$(format_role_dsn backup "$(get_primary_dsns current | head -n 1)")
run_sql "SELECT string_agg(format('SELECT %I::text FROM pgrekey.%I', column_name, table_name), ' UNION ') FROM information_schema.columns
    WHERE table_schema = 'pgrekey' AND column_name IN ('secret', 'verifier')"
run_sql "$result"
[[ $result ]] || fail_setup "the role can read no secret and no verifier"
for value in $result; do
    for proof in "'x' || encode(sha256(convert_to('$value' || pg_backend_pid(), 'UTF8')), 'hex')" "'x' || translate('$value', '\\x-', '')"; do
        try_sql "BEGIN" "SELECT pgrekey.authorize_row_move($proof, false)" && result=success
        [[ $result == 'ERROR 42501: only a pgrekey router can'* ]] || report_fault "SQLSTATE 42501 for the proof $proof" "$result"
    done
done
