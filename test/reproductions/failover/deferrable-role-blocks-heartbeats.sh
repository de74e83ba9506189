#!/usr/bin/env bash
# Trigger: a reporting role has the defaults SERIALIZABLE, READ ONLY and DEFERRABLE, and is the first to use a shard through a router.
# The application then keeps one SERIALIZABLE transaction with a write open.
# Expected: the application's READ COMMITTED reads of other rows return at once.
# Actual: the router's heartbeats run as the reporting role and wait for a safe snapshot, so the lease expires and every statement on the shard waits for 5 to 10 s.
# WITHOUT_TRIGGER=1 omits DEFERRABLE.
# Checks a time limit.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/common.bash"
is_deferrable=off; if has_trigger; then is_deferrable=on; fi
start_server 0
dsn=${admin_dsns[0]} run_sql "CREATE ROLE reporting LOGIN PASSWORD 'web'; ALTER ROLE reporting SET default_transaction_isolation = serializable;
    ALTER ROLE reporting SET default_transaction_read_only = on; ALTER ROLE reporting SET default_transaction_deferrable = $is_deferrable"
attach_flags=(--role reporting=WEB_PASSWORD "${attach_flags[@]}")
attach_servers 0 <<<"CREATE TABLE accounts (customer_id bigint PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 0), (2, 0); GRANT SELECT ON accounts TO reporting"
router_address=$(get_cluster_status '.routers[0].address')
dsn=postgres://reporting:web@$router_address/shop run_sql "SELECT pg_sleep(1), sum(balance) FROM accounts"
dsn=postgres://web:web@$router_address/shop
open_client writer "$dsn"; open_client reader "$dsn"
query_client writer "BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE accounts SET balance = 1 WHERE customer_id = 1"
for _ in {1..15}; do
    start_time=${EPOCHREALTIME/./}
    send_query reader "SELECT balance FROM accounts WHERE customer_id = 2"; read_result reader
    duration_milliseconds=$(((${EPOCHREALTIME/./} - start_time) / 1000))
    [[ $result == 0 ]] && ((duration_milliseconds < 2000)) || report_fault "balance 0 within 2 s" "$result after $duration_milliseconds ms"
    sleep 0.2
done
