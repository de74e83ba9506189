#!/usr/bin/env bash
# Trigger: during a move, migrations grant the new key's column, and add a trigger that reads rows without comparing that key.
# Expected: the grant restores gradual cuts. The trigger is refused between cuts, and otherwise makes the move cut all ranges at once.
# Actual: the trigger is created between cuts, where it reads follower rows.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../support/singlecut.bash"
start_cluster --shards 1 <<'SQL'
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id bigint NOT NULL, tenant_id bigint NOT NULL, number int);
INSERT INTO invoices (customer_id, tenant_id) SELECT n, n FROM generate_series(1, 20) n;
CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS
    'BEGIN SELECT count(*) + 1 INTO NEW.number FROM invoices WHERE customer_id = NEW.customer_id; RETURN NEW; END';
CREATE ROLE auditor; GRANT SELECT (number) ON invoices TO auditor;
SQL
run_pgrekey reshard plan --shards 1 --key tenant_id
[[ $result == *'cuts all ranges at once'*auditor*'Grant it SELECT'* ]] || report_fault "a plan that names the role" "${result: -300}"
start_move --shards 1
assert_equal "a reason that names the role" true "$(get_move_status '.single_cut_reasons[0] | contains("auditor")')"

run_sql "GRANT SELECT (tenant_id) ON invoices TO auditor"
assert_equal single_cut_reasons null "$(get_move_status .single_cut_reasons)"
assert_pgrekey reshard cutover --percent 50
trigger_sql="CREATE TRIGGER set_number BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_number()"
for statement in "$trigger_sql" "REVOKE SELECT (tenant_id) ON invoices FROM auditor"; do
    try_sql "$statement" && result=success
    [[ $result == 'ERROR 0A000'*'only some ranges of the move are cut over'* ]] || report_fault "the refusal of ${statement:0:60}" "$result"
done

assert_pgrekey reshard rollback
run_sql "$trigger_sql"
cut_over_at_once --percent 50
assert_pgrekey reshard abort
assert_sql "the invoice count" 20 "SELECT count(*) FROM invoices"
