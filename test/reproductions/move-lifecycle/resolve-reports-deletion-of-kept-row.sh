#!/usr/bin/env bash
# Trigger: a BEFORE DELETE trigger turns a deletion into a soft deletion, and the operator resolves a duplicate of that table.
# WITHOUT_TRIGGER=1 omits the trigger.
# Expected: the row is gone, or the command fails. Actual: it prints "deleted from ..." and exits with 0, and both rows remain.
. "$(dirname "$0")/../lib.sh"
trigger_sql="CREATE TRIGGER keep_row BEFORE DELETE ON users FOR EACH ROW EXECUTE FUNCTION keep_row()"
[[ ! ${WITHOUT_TRIGGER:-} ]] || trigger_sql=''
start_cluster --assume-unique all --assume-colocated all <<<"CREATE TABLE users (id bigserial PRIMARY KEY, customer_id bigint, tenant_id bigint, email text UNIQUE, is_deleted boolean);
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE users SET is_deleted = true
        WHERE id = OLD.id AND customer_id = OLD.customer_id AND tenant_id = OLD.tenant_id; RETURN NULL; END'; $trigger_sql"
start_move --shards 1 --assume-unique all --assume-colocated all
for id in 1 2; do run_sql "INSERT INTO users (customer_id, tenant_id, email) VALUES ($id, $id, 'billing@example.com')"; done
find_row_id() { row_id=$("$PGREKEY" reshard conflicts list --json | jq -er '.conflicts[0].rows[0].id'); }
wait_until 20 find_row_id || fail_setup "no conflict is listed"
try_pgrekey reshard conflicts resolve --delete-row "$row_id" --yes || exit_with 0 "the command fails: $result"
[[ $result == deleted* ]] || exit_with 0 "the command reports no deletion: $result"
assert_sql "after a reported deletion the row count" 1 "SELECT count(*) FROM users"
