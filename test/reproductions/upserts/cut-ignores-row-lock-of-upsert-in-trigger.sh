#!/usr/bin/env bash
# Trigger: a trigger's ON CONFLICT (id) DO UPDATE, whose condition is false, locks a row of another tenant. The transaction reads its balance.
# A cutover moves that tenant, another client adds 100, and the transaction stores the balance that it read plus 1.
# Expected: 111, or 40001 for one of them. Actual: both commit, and the balance is 11. WITHOUT_TRIGGER=1 proposes the stored tenant_id.
. "$(dirname "$0")/../lib.sh"
start_cluster --shards 1 --assume-colocated all --assume-unique all <<'SQL'
CREATE TABLE accounts (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, balance int);
INSERT INTO accounts (customer_id, tenant_id, balance) SELECT n, n, 10 FROM generate_series(1, 200) n;
CREATE TABLE requests (customer_id bigint, tenant_id bigint, account_id bigint, PRIMARY KEY (customer_id, tenant_id));
INSERT INTO requests VALUES (7, 7), (7, 8);
CREATE FUNCTION lock_account() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO accounts (id, customer_id, tenant_id) VALUES (NEW.account_id, NEW.customer_id, NEW.tenant_id)
    ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE accounts.balance IS NULL;
    RETURN NULL;
END $$;
CREATE TRIGGER lock_account AFTER UPDATE ON requests FOR EACH ROW EXECUTE FUNCTION lock_account();
SQL
start_move --shards 1 --assume-colocated all --assume-unique all # Tenants 7 and 8 are in different ranges.
run_pgrekey reshard verify
proposed_tenant=8; [[ ! ${WITHOUT_TRIGGER:-} ]] || proposed_tenant=7
account="id = 7 AND customer_id = 7 AND tenant_id = 7"
open_client holder "$dsn"; open_client other "$dsn"
query_client holder "BEGIN; UPDATE requests SET account_id = 7 WHERE customer_id = 7 AND tenant_id = $proposed_tenant"
query_client holder "SELECT balance FROM accounts WHERE $account"; balance=$result
timeout_seconds=10 try_pgrekey reshard cutover || true
send_query other "UPDATE accounts SET balance = balance + 100 WHERE $account"; sleep 1
send_query holder "UPDATE accounts SET balance = $((balance + 1)) WHERE $account; COMMIT"; read_result holder; holder_result=$result
read_result other
[[ $holder_result$result == *'ERROR 40001'* ]] && { result=$holder_result$result; accept_refusal; }
[[ -z $holder_result$result ]] || fail_setup "$holder_result $result"
assert_sql balance 111 "SELECT balance FROM accounts WHERE $account"
